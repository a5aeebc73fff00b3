//! How much cache a model makes, from its `config.json`. A layer of an unknown kind is an error.

use std::fs;
use std::path::Path;

use serde::Serialize;
use serde_json::{Map, Value};

use crate::{Error, Numbers};

/// A conversation's cache, over all of an engine's ranks. Engines may pad it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize)]
pub struct Footprint {
    /// What each token adds for good.
    pub token_bytes: f64,
    /// Windows and recurrent states, which each turn replaces.
    pub state_bytes: f64,
}

impl Footprint {
    /// Of the model in a folder, or of one configuration file.
    pub fn read(model: &Path, numbers: Numbers) -> Result<Self, Error> {
        let file = if model.is_dir() { model.join("config.json") } else { model.into() };
        let text = fs::read_to_string(&file).map_err(|error| Error(error.to_string()));
        text.and_then(|text| Self::parse(&text, numbers))
            .map_err(|error| Error(format!("{}: {error}", file.display())))
    }

    /// Of the text of a configuration.
    pub fn parse(text: &str, numbers: Numbers) -> Result<Self, Error> {
        // Python writes these words, which are no JSON. Mamba's limits have them.
        let text = ["-Infinity", "Infinity", "NaN"]
            .iter()
            .fold(text.trim_start_matches('\u{feff}').to_owned(), |text, word| text.replace(word, "null"));
        let outer =
            serde_json::from_str(&text).map_err(|error| Error(format!("no configuration: {error}")))?;
        let config = Config(outer).of_text();
        let kinds = config.layer_kinds()?;
        // The last layers of some models read the cache of earlier ones.
        let own = kinds.len().saturating_sub(config.get(&["num_kv_shared_layers"]).unwrap_or(0.) as usize);
        let mut sum = Self::default();
        for (layer, kind) in kinds[..own].iter().enumerate() {
            let (token_bytes, state_bytes) = config.of_layer(layer, kind).footprint(kind, numbers.bytes())?;
            sum.token_bytes += token_bytes;
            sum.state_bytes += state_bytes;
        }
        if sum.token_bytes == 0. {
            return Err(Error("no layer of this model keeps all of its tokens".into()));
        }
        Ok(sum)
    }
}

/// The size of the weights in a folder, by its index or else by its files. It is zero if it has neither.
pub fn weights_bytes(folder: &Path) -> f64 {
    let indexed = fs::read_to_string(folder.join("model.safetensors.index.json")).ok().and_then(|text| {
        serde_json::from_str::<Value>(text.trim_start_matches('\u{feff}')).ok()?["metadata"]["total_size"]
            .as_f64()
    });
    indexed.unwrap_or_else(|| {
        let files = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
        let tensors = files.filter(|path| path.extension().is_some_and(|it| it == "safetensors"));
        tensors.filter_map(|path| path.metadata().ok()).map(|file| file.len()).sum::<u64>() as f64
    })
}

const MOST_LAYERS: f64 = 10_000.;
const FULL: &str = "full_attention";
const WINDOW: &str = "sliding_attention";
const RECURRENT: &str = "linear_attention";

#[derive(Clone)]
struct Config(Map<String, Value>);

impl Config {
    /// The language model within one that also takes pictures or sound.
    fn of_text(mut self) -> Self {
        let names = ["text_config", "llm_config", "language_config", "thinker_config"];
        match names.iter().find_map(|name| self.0.remove(*name).filter(Value::is_object)) {
            Some(Value::Object(inner)) => Self(inner).of_text(),
            _ => self,
        }
    }

    /// With what differs in one layer.
    fn of_layer(&self, layer: usize, kind: &str) -> Self {
        let mut own = self.clone();
        let renamed: &[_] = match kind {
            FULL => &[("global_head_dim", "head_dim"), ("num_global_key_value_heads", "num_key_value_heads")],
            WINDOW => &[("swa_head_dim", "head_dim"), ("swa_num_key_value_heads", "num_key_value_heads")],
            _ => &[],
        };
        own.0.extend(
            renamed.iter().filter_map(|(from, to)| Some((to.to_string(), self.get(&[from])?.into()))),
        );
        let listed = self.at("per_layer_config").as_object().into_iter().flatten();
        for (_, changes) in listed.filter(|(number, _)| number.parse() == Ok(layer)) {
            own.0.extend(changes.as_object().cloned().unwrap_or_default());
        }
        let ratio = self.at("compress_ratios").get(layer).unwrap_or(&self.at("compress_rates")[kind]);
        own.0.insert("compress_ratio".into(), ratio.clone());
        own
    }

    /// By the names that transformers gives them. Files that it saved before it had those say it in other ways.
    fn layer_kinds(&self) -> Result<Vec<String>, Error> {
        let listed = ["layer_types", "layers_block_type"].iter().find_map(|name| self.at(name).as_array());
        if let Some(kinds) = listed {
            return Ok(kinds.iter().map(|kind| kind.as_str().map_or(kind.to_string(), Into::into)).collect());
        }
        if let Some(pattern) = self.at("hybrid_override_pattern").as_str() {
            let kind =
                |letter| [('*', FULL), ('M', RECURRENT)].iter().find(|it| it.0 == letter).map(|it| it.1);
            return Ok(pattern.chars().map(|letter| kind(letter).unwrap_or("mlp").into()).collect());
        }
        let layers = self.need(&["num_hidden_layers", "n_layer", "n_layers", "num_layers"])?;
        if layers > MOST_LAYERS {
            return Err(Error(format!("no model has {layers} layers")));
        }
        Ok((0..layers as usize).map(|layer| self.implied_kind(layer).into()).collect())
    }

    fn implied_kind(&self, layer: usize) -> &'static str {
        let full_if = |is_full, other| if is_full { FULL } else { other };
        let ends = |period: f64| (layer + 1) as f64 % period == 0.;
        let has = |list: &Value, number: usize| list.as_array().is_some_and(|it| it.contains(&number.into()));
        let family = self.at("model_type").as_str().unwrap_or_default();
        let windows =
            [("gemma2", 2.), ("gemma3_text", 6.), ("cohere2", 4.)].into_iter().find(|it| it.0 == family);
        if self.at("compress_ratios").is_array() {
            "compressed_sparse_attention"
        } else if let Some(period) = self.get(&["full_attention_interval"]) {
            full_if(ends(period), RECURRENT)
        } else if let Some(period) = self.get(&["attn_layer_period"]) {
            full_if(layer as f64 % period == self.get(&["attn_layer_offset"]).unwrap_or(0.), RECURRENT)
        } else if self.0.contains_key("attn_layer_indices") {
            full_if(has(self.at("attn_layer_indices"), layer), RECURRENT)
        } else if self.0.contains_key("full_attn_idxs") {
            full_if(has(self.at("full_attn_idxs"), layer), "conv")
        } else if self.0.contains_key("linear_attn_config") {
            full_if(has(&self.at("linear_attn_config")["full_attn_layers"], layer + 1), RECURRENT)
        } else if let Some(kinds) = self.at("attn_type_list").as_array() {
            full_if(kinds.get(layer) == Some(&1.into()), RECURRENT)
        } else if let Some(kinds) = self.at("hybrid_layer_pattern").as_array() {
            full_if(kinds.get(layer) == Some(&0.into()), WINDOW)
        } else if let Some(period) = self.get(&["sliding_window_pattern"]).or(windows.map(|it| it.1)) {
            full_if(ends(period), WINDOW)
        } else if self.get(&["attention_chunk_size"]).is_some() {
            full_if(ends(self.get(&["no_rope_layer_interval"]).unwrap_or(4.)), "chunked_attention")
        } else if self.get(&["mamba_d_state"]).is_some() {
            "hybrid"
        } else if self.get(&["state_size"]).is_some() {
            RECURRENT
        } else {
            // If all layers have a window, all tokens are stored anyway.
            FULL
        }
    }

    /// One layer's bytes for each token, and of state.
    fn footprint(&self, kind: &str, number_bytes: f64) -> Result<(f64, f64), Error> {
        let token = || Ok::<_, Error>(self.attention_numbers()? * number_bytes);
        // An indexer's keys are always in fp8, with a scale.
        let index = self.get(&["index_head_dim"]).map_or(0., |numbers| numbers + 4.);
        Ok(match kind {
            FULL | "attention" | "indexed_attention" => (token()? + index, 0.),
            WINDOW => (0., token()? * self.need(&["sliding_window"])?),
            // A chunk is half full on average.
            "chunked_attention" => (0., token()? * self.need(&["attention_chunk_size"])? / 2.),
            RECURRENT | "mamba" => (0., self.recurrent_bytes()?),
            "hybrid" => (token()?, self.recurrent_bytes()?),
            "conv" => (0., 2. * self.need(&["hidden_size"])? * self.need(&["conv_L_cache"])?),
            "compressed_sparse_attention" | "heavily_compressed_attention" => {
                // Keys serve as values too. Only the layers that compress little have an indexer.
                let entry = self.need(&["head_dim"])? * number_bytes;
                let kept = |ratio| (entry + if ratio <= 4. { index } else { 0. }) / ratio;
                (self.get(&["compress_ratio"]).map_or(0., kept), entry * self.need(&["sliding_window"])?)
            }
            "mlp" | "moe" => (0., 0.),
            _ => return Err(Error(format!("layers of the kind {kind} are unknown"))),
        })
    }

    fn attention_numbers(&self) -> Result<f64, Error> {
        if let Some(latent) = self.get(&["kv_lora_rank"]) {
            return Ok(latent + self.get(&["qk_rope_head_dim"]).unwrap_or(0.));
        }
        let has_one = self.at("multi_query") == true && self.at("new_decoder_architecture") != true;
        let names = ["num_key_value_heads", "num_kv_heads", "n_kv_heads", "multi_query_group_num"];
        let heads = if has_one { 1. } else { self.get(&names).map_or_else(|| self.heads(), Ok)? };
        Ok(heads * (self.head_size()? + self.get(&["v_head_dim"]).unwrap_or(self.head_size()?)))
    }

    fn recurrent_bytes(&self) -> Result<f64, Error> {
        let nested = self.at("linear_attn_config").as_object().map(|inner| Self(inner.clone()));
        let numbers = if let Some(inner) = nested {
            inner.need(&["num_heads"])? * inner.need(&["head_dim"])?.powi(2)
        } else if let Some(heads) = self.get(&["linear_num_value_heads", "linear_num_heads"]) {
            let size = |name| self.need(&[name, "linear_head_dim"]);
            heads * size("linear_key_head_dim")? * size("linear_value_head_dim")?
        } else if let Some(state) = self.get(&["mamba_d_state", "ssm_state_size", "state_size"]) {
            let product = |one, other| Some(self.get(&[one])? * self.get(&[other])?);
            let width = product("mamba_n_heads", "mamba_d_head")
                .or(product("mamba_num_heads", "mamba_head_dim"))
                .or(self.get(&["mamba_d_ssm"]));
            let expansion = self.get(&["mamba_expand", "expand"]).unwrap_or(2.);
            state * width.unwrap_or(expansion * self.need(&["hidden_size"])?)
        } else {
            self.heads()? * self.head_size()?.powi(2)
        };
        let is_wide =
            ["mamba_ssm_dtype", "mamba_ssm_cache_dtype"].iter().any(|name| self.at(name) == "float32");
        Ok(numbers * if is_wide { 4. } else { 2. })
    }

    fn heads(&self) -> Result<f64, Error> {
        self.need(&["num_attention_heads", "n_head", "n_heads"])
    }

    fn head_size(&self) -> Result<f64, Error> {
        match self.get(&["head_dim", "attention_head_dim", "kv_channels"]) {
            Some(size) => Ok(size),
            None => Ok(self.need(&["hidden_size", "n_embd", "d_model", "dim"])? / self.heads()?),
        }
    }

    fn at(&self, name: &str) -> &Value {
        self.0.get(name).unwrap_or(&Value::Null)
    }

    /// The first of these that is a positive number.
    fn get(&self, names: &[&str]) -> Option<f64> {
        names.iter().find_map(|name| self.at(name).as_f64().filter(|number| *number > 0.))
    }

    fn need(&self, names: &[&str]) -> Result<f64, Error> {
        self.get(names).ok_or_else(|| Error(format!("it has no positive number for {}", names[0])))
    }
}
