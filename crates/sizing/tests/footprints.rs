//! Configurations in the forms in which models are published, with their sizes worked out by hand.

use std::fs;

use serde_json::{Value, json};
use tensorkeel_sizing::{Footprint, Numbers, weights_bytes};

const KIB: f64 = 1024.;

fn bytes(config: Value) -> (f64, f64) {
    let footprint = Footprint::parse(&config.to_string(), Numbers::Bf16).unwrap();
    (footprint.token_bytes, footprint.state_bytes)
}

fn refusal(text: &str) -> String {
    Footprint::parse(text, Numbers::Bf16).unwrap_err().to_string()
}

/// Each of its layers has 4 KiB for a token.
fn grouped(more: Value) -> Value {
    let mut config = json!({
        "hidden_size": 4096, "num_attention_heads": 32, "num_key_value_heads": 8, "num_hidden_layers": 12,
    });
    config.as_object_mut().unwrap().extend(more.as_object().unwrap().clone());
    config
}

#[test]
fn attention_goes_by_its_heads_for_keys_and_values() {
    assert_eq!(bytes(grouped(json!({}))), (48. * KIB, 0.));
    assert_eq!(bytes(grouped(json!({ "head_dim": null, "num_key_value_heads": null }))), (192. * KIB, 0.));
    assert_eq!(bytes(grouped(json!({ "head_dim": 192, "v_head_dim": 128 }))), (60. * KIB, 0.));
    assert_eq!(bytes(grouped(json!({ "multi_query": true }))), (6. * KIB, 0.));
    assert_eq!(bytes(json!({ "n_embd": 768, "n_head": 12, "n_layer": 12 })), (36. * KIB, 0.));
    assert_eq!(
        Footprint::parse(&grouped(json!({})).to_string(), Numbers::Fp8).unwrap().token_bytes,
        24. * KIB
    );
}

#[test]
fn latent_attention_has_no_heads() {
    let latent = json!({ "kv_lora_rank": 512, "qk_rope_head_dim": 64, "num_hidden_layers": 61 });
    let indexed = json!({ "kv_lora_rank": 512, "qk_rope_head_dim": 64, "index_head_dim": 128 });

    assert_eq!(bytes(grouped(latent)), (70_272., 0.));
    assert_eq!(bytes(grouped(indexed)), (12. * (1152. + 132.), 0.));
}

#[test]
fn compressed_attention_keeps_an_entry_for_several_tokens_and_a_window() {
    let config = json!({
        "num_hidden_layers": 3, "compress_ratios": [0, 4, 128, 0],
        "head_dim": 512, "index_head_dim": 128, "sliding_window": 128,
    });

    assert_eq!(bytes(config), ((1024. + 132.) / 4. + 1024. / 128., 3. * 128. * KIB));
}

#[test]
fn windows_are_state_however_they_are_spelt() {
    let kinds = [["sliding_attention"; 5].as_slice(), &["full_attention"]].concat().repeat(2);
    for mut spelt in [
        json!({ "layer_types": kinds }),
        json!({ "sliding_window_pattern": 6 }),
        json!({ "model_type": "gemma3_text" }),
    ] {
        spelt["sliding_window"] = 100.into();
        assert_eq!(bytes(json!({ "text_config": grouped(spelt) })), (8. * KIB, 4000. * KIB));
    }
    assert_eq!(
        bytes(grouped(json!({ "sliding_window": 100, "use_sliding_window": false }))),
        (48. * KIB, 0.)
    );
    assert_eq!(bytes(grouped(json!({ "attention_chunk_size": 100 }))), (12. * KIB, 1800. * KIB));
}

#[test]
fn layers_may_differ_or_share() {
    for spelt in
        [json!({ "global_head_dim": 256 }), json!({ "per_layer_config": { "05": { "head_dim": 256 } } })]
    {
        let mut config = grouped(spelt);
        config["sliding_window_pattern"] = 6.into();
        config["sliding_window"] = 1.into();
        config["num_kv_shared_layers"] = 6.into();
        assert_eq!(bytes(config), (8. * KIB, 20. * KIB));
    }
}

#[test]
fn recurrent_layers_have_only_state() {
    let linear = json!({
        "full_attention_interval": 4, "mamba_ssm_dtype": "float32",
        "linear_num_value_heads": 32, "linear_key_head_dim": 128, "linear_value_head_dim": 128,
    });
    let nested =
        json!({ "linear_attn_config": { "full_attn_layers": [12], "num_heads": 32, "head_dim": 128 } });
    let by_letters = json!({
        "hybrid_override_pattern": "M-M*E", "mamba_num_heads": 64, "mamba_head_dim": 64, "ssm_state_size": 128,
    });
    let by_period = json!({ "attn_layer_period": 8, "attn_layer_offset": 3, "mamba_d_state": 16 });
    let side_by_side = json!({ "mamba_d_ssm": 1024, "mamba_d_state": 256 });

    assert_eq!(bytes(grouped(linear)), (12. * KIB, 9. * 2048. * KIB));
    assert_eq!(bytes(grouped(nested)), (4. * KIB, 11. * 1024. * KIB));
    assert_eq!(bytes(grouped(by_letters)), (4. * KIB, 2. * 1024. * KIB));
    assert_eq!(bytes(grouped(by_period)), (8. * KIB, 10. * 256. * KIB));
    assert_eq!(bytes(grouped(side_by_side)), (48. * KIB, 12. * 512. * KIB));
}

#[test]
fn what_cannot_be_sized_is_named() {
    for (text, named) in [
        ("", "no configuration"),
        ("[]", "no configuration"),
        (r#"{"num_hidden_layers": 2, "hidden_size": 64}"#, "num_attention_heads"),
        (r#"{"num_hidden_layers": -2}"#, "num_hidden_layers"),
        (r#"{"num_hidden_layers": 1e12}"#, "layers"),
        (r#"{"layer_types": ["telepathy"]}"#, "telepathy"),
        (r#"{"num_hidden_layers": 2, "hidden_size": 64, "state_size": 16}"#, "no layer"),
    ] {
        assert!(refusal(text).contains(named), "{text}: {}", refusal(text));
    }
}

#[test]
fn a_folder_is_read_as_windows_and_python_write_it() {
    let folder = tempfile::tempdir().unwrap();
    let write = |name: &str, text: &str| fs::write(folder.path().join(name), text).unwrap();
    let read = || Footprint::read(folder.path(), Numbers::Bf16);
    assert!(read().unwrap_err().to_string().contains("config.json"));

    let text = grouped(json!({ "time_step_limit": [0, "end"] })).to_string().replace("\"end\"", "Infinity");
    write("config.json", &format!("\u{feff}{text}\r\n"));
    assert_eq!(read().unwrap().token_bytes, 48. * KIB);

    write("one.safetensors", "12345");
    write("two.safetensors", "123");
    assert_eq!(weights_bytes(folder.path()), 8.);
    write("model.safetensors.index.json", r#"{"metadata": {"total_size": 900}}"#);
    assert_eq!(weights_bytes(folder.path()), 900.);
}
