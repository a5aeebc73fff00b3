"""A block is shared only if the model computed it from the tokens that its key covers, and nothing else."""

import inspect
from contextlib import closing, contextmanager
from copy import deepcopy
from functools import partial, wraps
from types import SimpleNamespace
from unittest.mock import patch

import pytest
import torch
from harness.models import TINY, WINDOWED
from harness.process import TIMEOUT_S
from support import cluster_of, prompt
from tensorkeel.engines.layer import Layer
from tensorkeel.engines.transformers import Sessions
from transformers import (
    AutoConfig,
    AutoModelForCausalLM,
    AutoModelForImageTextToText,
    Gemma3ForCausalLM,
    LlamaConfig,
    LlamaForCausalLM,
    PreTrainedModel,
    Qwen2VLConfig,
    Qwen2VLForConditionalGeneration,
    SmolVLMConfig,
    SmolVLMForConditionalGeneration,
)
from transformers.models.cohere import modeling_cohere
from transformers.models.llama import modeling_llama

torch.set_num_threads(1)

SMALL = {"hidden_size": 128, "intermediate_size": 256, "num_hidden_layers": 2, "num_attention_heads": 4}
TEXT = {**SMALL, "vocab_size": 40000, "initializer_range": 0.1, "pad_token_id": None}
LONG_ROPE = {
    **{"rope_type": "longrope", "rope_theta": 1e4, "original_max_position_embeddings": 256},
    **{"short_factor": [1.0] * 16, "long_factor": [1.0 + 2 * at for at in range(16)]},
}
IMAGE_TOKEN = 50


@pytest.fixture(scope="module")
def hosts():
    """Makes the `Sessions` of a model on each of two hosts."""
    with (
        cluster_of(2) as cluster,
        closing(Layer(cluster.socket(0), TIMEOUT_S)) as here,
        closing(Layer(cluster.socket(1), TIMEOUT_S)) as there,
    ):
        yield lambda model, label=None: [Sessions(model, layer, label=label) for layer in (here, there)]


def generate(model, tokens, cache=None, count=8, **options):
    # A dynamic rotary embedding keeps the frequencies of the longest sequence, until it sees a short one.
    model(torch.tensor([tokens[:1]]))
    options |= {"min_new_tokens": count, "max_new_tokens": count, "do_sample": False}
    return model.generate(torch.tensor([tokens]), past_key_values=cache, **options)[0].tolist()


def take_turn(sessions, tokens, session=None, **options):
    """Checks its answer against one without a cache. Gives that, and how many tokens were cached."""
    turn = sessions.restore(session, tokens)
    answer = generate(sessions.model, tokens, turn.cache, **options)
    turn.save(answer)
    assert answer == generate(sessions.model, tokens, **options)
    return answer, turn.cached_tokens


@pytest.mark.parametrize(("folder", "cached"), [(TINY, 128), (WINDOWED, 96)], ids=["dense", "windowed"])
@pytest.mark.parametrize(
    "options", [{"prompt_lookup_num_tokens": 4}, {"prefill_chunk_size": 16}, {"use_cache": False}], ids=str
)
def test_options_that_feed_the_prompt_again_spoil_neither_the_turn_nor_the_next(
    hosts, folder, cached, options
):
    here, there = hosts(AutoModelForCausalLM.from_pretrained(folder))
    tokens = prompt(str(options), 100)
    take_turn(here, tokens[:70])

    answer, restored = take_turn(here, tokens, count=40, **options)

    assert (restored, take_turn(there, answer + prompt("next", 5))[1]) == (64, cached)


@pytest.mark.parametrize(
    "options",
    [
        {"attention_mask": torch.tensor([[1] * 70 + [0] * 8 + [1] * 22])},
        {"position_ids": torch.tensor([[*range(70), *range(170, 200)]])},
    ],
    ids=["mask", "positions"],
)
def test_nothing_is_saved_that_depends_on_a_mask_or_on_other_positions(hosts, options):
    here, there = hosts(AutoModelForCausalLM.from_pretrained(TINY))
    tokens = prompt(str(list(options)), 100)
    take_turn(here, tokens[:70])

    answer, _ = take_turn(here, tokens, count=40, **options)

    assert take_turn(there, answer + prompt("next", 5))[1] == 64


def test_a_restored_cache_is_refused_to_a_call_that_would_have_computed_another(hosts):
    here, _ = hosts(model := AutoModelForCausalLM.from_pretrained(TINY))
    tokens = prompt("refused", 100)
    take_turn(here, tokens)

    for options in (
        {"attention_mask": torch.tensor([[0] * 8 + [1] * 92])},
        {"inputs_embeds": torch.randn(1, 100, model.config.hidden_size)},
    ):
        with pytest.raises(ValueError, match="tensorkeel cannot use a restored cache"):
            generate(model, tokens, here.restore(None, tokens).cache, **options)


def test_an_answer_that_was_edited_is_saved_only_as_far_as_it_was_generated(hosts):
    here, there = hosts(AutoModelForCausalLM.from_pretrained(TINY))
    tokens = prompt("edited", 70)
    turn = here.restore(None, tokens)
    edited = generate(here.model, tokens, turn.cache, 70)[:100] + prompt("the edit", 40)

    assert not turn.save(edited)
    assert take_turn(there, edited)[1] == 96


def test_nobody_is_answered_about_anothers_picture(hosts):
    torch.manual_seed(0)
    config = SmolVLMConfig(
        vision_config={"image_size": 64, "patch_size": 4, "initializer_range": 0.2, **SMALL},
        text_config=LlamaConfig(**TEXT),
        **{"image_token_id": IMAGE_TOKEN, "scale_factor": 2, "pad_token_id": 0},
    )
    here, there = hosts(SmolVLMForConditionalGeneration(config).eval())
    text = prompt("system", 40)
    tokens = text + [IMAGE_TOKEN] * 64 + prompt("what is this?", 30)
    alices, bobs = torch.randn(2, 1, 1, 3, 64, 64)

    for_alice, _ = take_turn(here, tokens, "alice", pixel_values=alices)
    for_bob, cached = take_turn(there, tokens, "bob", pixel_values=bobs)

    assert (for_bob != for_alice, cached) == (True, 0)
    assert [take_turn(sessions, text)[1] for sessions in (here, there)] == [0, 32]


@pytest.mark.parametrize(
    ("family", "settings"),
    [
        ("llama", {"max_position_embeddings": 4096, "rope_parameters": LONG_ROPE}),
        (
            "phi3",
            {
                "max_position_embeddings": 4096,
                "original_max_position_embeddings": 256,
                "rope_parameters": LONG_ROPE,
            },
        ),
        (
            "llama",
            {
                "max_position_embeddings": 256,
                "rope_parameters": {"rope_type": "dynamic", "rope_theta": 1e4, "factor": 4.0},
            },
        ),
    ],
    ids=["longrope", "phi3", "dynamic"],
)
def test_a_short_prompt_and_a_long_one_share_no_rotated_key(hosts, family, settings):
    torch.manual_seed(0)
    here, there = hosts(
        AutoModelForCausalLM.from_config(AutoConfig.for_model(family, **TEXT, **settings)).eval()
    )
    system = prompt("system", 130)
    long, short = system + prompt("a document", 400), system + prompt("a question", 10)

    turns = [(here, long), (there, short), (here, short), (there, long)]

    assert [take_turn(*turn)[1] for turn in turns] == [0, 0, 128, 0]


class Tuned(torch.nn.Linear):
    """As PEFT's layers, whose parameters stay the same when the adapter is switched."""

    adapter_layer_names = ("lora_A", "lora_B")
    disable_adapters = False

    def forward(self, states):
        return super().forward(states) * (1 if self.disable_adapters else -1)


def test_another_adapter_meets_no_block_of_the_first(hosts):
    model, tokens = AutoModelForCausalLM.from_pretrained(TINY), prompt("adapter", 100)
    (layer := model.model.layers[0].self_attn.v_proj).__class__ = Tuned
    here, there = hosts(model, "tuned")
    assert [take_turn(sessions, tokens)[1] for sessions in (here, there)] == [0, 96]

    layer.disable_adapters = True

    assert [take_turn(sessions, tokens)[1] for sessions in (here, *hosts(model, "tuned"))] == [0, 0, 96]


def test_an_activated_lora_is_refused(hosts):
    model = small("llama")
    model.peft_config = {"default": SimpleNamespace(alora_invocation_tokens=None)}
    hosts(model)

    model.peft_config["judge"] = SimpleNamespace(alora_invocation_tokens=[7, 8, 9])

    with pytest.raises(ValueError, match="activated LoRA"):
        hosts(model)


def test_a_cast_that_rounds_only_the_rotary_frequencies_changes_the_namespace(hosts):
    def namespace(*casts):
        model = AutoModelForCausalLM.from_pretrained(TINY, dtype=torch.bfloat16)
        for dtype in casts:
            model.to(dtype)
        return hosts(model)[0].namespace

    assert namespace() == namespace() != namespace(torch.bfloat16)
    assert namespace(torch.float32) != namespace(torch.bfloat16, torch.float32)


def test_compiling_does_not_change_the_namespace_of_weights_that_are_named(hosts):
    model = small("llama")
    layer = hosts(model)[0].layer
    before = Sessions(model, layer, weights="named").namespace

    assert Sessions(torch.compile(model, backend="eager"), layer, weights="named").namespace == before


def test_frequencies_that_a_long_sequence_has_changed_do_not_change_the_namespace(hosts):
    model = small(
        "llama", max_position_embeddings=64, rope_parameters={"rope_type": "dynamic", "factor": 2.0}
    )
    before = hosts(model)[0].namespace

    model(torch.tensor([prompt("long", 200)]))

    assert hosts(model)[0].namespace == before


def by_name(layer, arguments, adapter_names):
    """As the hook by which PEFT passes `adapter_names` to its layers."""
    layer.forward = lambda states: torch.nn.Linear.forward(layer, states)


@pytest.mark.parametrize("how", ["switched", "named"])
def test_a_restored_cache_is_refused_to_another_adapter(hosts, how):
    model, tokens = AutoModelForCausalLM.from_pretrained(TINY), prompt(how, 100)
    (layer := model.model.layers[0].self_attn.v_proj).__class__ = Tuned
    here, _ = hosts(model, "tuned")
    take_turn(here, tokens)
    turn = here.restore(None, tokens)

    if how == "switched":
        layer.disable_adapters = True
    else:
        layer.register_forward_pre_hook(partial(by_name, adapter_names=["__base__"]))

    with pytest.raises(ValueError, match="tensorkeel cannot use a restored cache"):
        generate(model, tokens, turn.cache)


def with_dropout(model, ids, cache):
    model.train()(ids, past_key_values=cache)
    model.eval()


def with_autocast(model, ids, cache):
    with torch.autocast("cpu", torch.bfloat16):
        model(ids, past_key_values=cache)


def looking_ahead(model, ids, cache):
    model(ids, past_key_values=cache, is_causal=False)


def by_a_trained_copy(model, ids, cache):
    (other := deepcopy(model)).model.layers[0].self_attn.v_proj.weight.data.neg_()
    other(ids, past_key_values=cache)


def rewound_and_continued_within(model, ids, cache):
    model(ids, past_key_values=cache)
    cache.crop(-90)
    model.model(ids[:, :90], past_key_values=cache)


@pytest.mark.parametrize(
    "compute", [with_dropout, with_autocast, looking_ahead, by_a_trained_copy, rewound_and_continued_within]
)
def test_nothing_is_saved_that_the_model_would_not_compute_again(hosts, compute):
    here, there = hosts(AutoModelForCausalLM.from_pretrained(TINY, attention_dropout=0.5))
    tokens = prompt(compute.__name__, 100)
    turn = here.restore(None, tokens)

    compute(here.model, torch.tensor([tokens]), turn.cache)

    assert not turn.save(tokens)
    assert [take_turn(sessions, tokens)[1] for sessions in (there, here)] == [0, 96]


def test_a_model_whose_tokens_attend_to_later_ones_shares_nothing(hosts):
    model, tokens = AutoModelForCausalLM.from_pretrained(TINY), prompt("both ways", 100)
    model.config.is_causal = False
    here, there = hosts(model)
    take_turn(here, tokens)

    assert take_turn(there, tokens[:70] + prompt("another end", 30))[1] == 0


def test_a_model_whose_layers_were_made_to_attend_both_ways_shares_nothing(hosts):
    model, tokens = AutoModelForCausalLM.from_pretrained(TINY), prompt("layers both ways", 100)
    for layer in model.model.layers:
        layer.self_attn.is_causal = False
    here, there = hosts(model)
    take_turn(here, tokens)
    untouched, _ = hosts(AutoModelForCausalLM.from_pretrained(TINY))

    assert [take_turn(sessions, tokens)[1] for sessions in (there, untouched)] == [0, 0]


def test_the_positions_of_a_picture_do_not_pass_to_the_next_conversation(hosts):
    torch.manual_seed(0)
    rope = {"rope_type": "default", "rope_theta": 1e4, "mrope_section": [4, 6, 6]}
    config = Qwen2VLConfig(
        text_config={**TEXT, "num_key_value_heads": 2, "eos_token_id": 2, "rope_parameters": rope},
        vision_config={"depth": 1, "embed_dim": 32, "hidden_size": 128, "num_heads": 2},
        image_token_id=IMAGE_TOKEN,
    )
    here, there = hosts(model := Qwen2VLForConditionalGeneration(config).eval())
    tokens, shown = prompt("text", 100), torch.tensor([[7, *[IMAGE_TOKEN] * 64, 8]])
    picture = {"pixel_values": torch.randn(256, 1176), "image_grid_thw": torch.tensor([[1, 16, 16]])}
    picture["mm_token_type_ids"] = (shown == IMAGE_TOKEN).int()
    take_turn(here, tokens[:70])

    turn = here.restore(None, tokens)
    model(shown, **picture)
    with pytest.raises(ValueError, match="tensorkeel cannot use a restored cache"):
        model(torch.tensor([tokens[64:]]), past_key_values=turn.cache)

    assert [take_turn(sessions, tokens)[1] for sessions in (here, there)] == [64, 96]


MAMBA_2 = {"mamba_n_heads": 8, "mamba_d_head": 32, "mamba_d_state": 8, "mamba_chunk_size": 16}


def small(family, **settings):
    torch.manual_seed(0)
    config = AutoConfig.for_model(family, **TEXT | {"initializer_range": 0.3} | settings)
    return AutoModelForCausalLM.from_config(config).eval()


def bamba():
    return small("bamba", num_key_value_heads=4, attn_layer_indices=[1], **MAMBA_2)


@pytest.mark.parametrize(
    ("family", "settings"),
    [("jamba", {"num_experts": 2}), ("zamba", {"num_hidden_layers": 6, "attention_head_dim": 64})],
)
def test_a_model_that_cannot_go_on_from_its_states_is_refused(hosts, family, settings):
    layers = {"attn_layer_period": 2, "attn_layer_offset": 1, "num_key_value_heads": 4}

    with pytest.raises(ValueError, match=r"tensorkeel cannot .* forgets its recurrent states"):
        hosts(small(family, use_mamba_kernels=False, **layers, **settings))


def test_a_model_that_counts_from_zero_goes_on_at_the_end_of_its_checkpoint(hosts):
    here, there = hosts(bamba())
    tokens = prompt("bamba", 170)

    turns = [(here, tokens[:100]), (here, tokens), (there, tokens)]

    assert [take_turn(*turn)[1] for turn in turns] == [0, 96, 160]


class Steered(Gemma3ForCausalLM):
    def forward(self, input_ids=None, attention_mask=None, position_ids=None, **options):
        embeddings = self.get_input_embeddings()(input_ids).roll(1, -1)
        return super().forward(None, attention_mask, position_ids, inputs_embeds=embeddings, **options)


def test_a_hybrids_checkpoint_is_computed_by_its_own_forward(hosts):
    tokens = prompt("steered", 100)

    assert [take_turn(it, tokens)[1] for it in hosts(Steered.from_pretrained(WINDOWED), "steered")] == [0, 96]


class Noting(Gemma3ForCausalLM):
    def forward(self, input_ids=None, attention_mask=None, position_ids=None, **options):
        if input_ids.shape[-1] > 64:
            self.longest = input_ids.shape[-1]
        return super().forward(input_ids, attention_mask, position_ids, **options)


def test_a_hybrid_that_changes_itself_during_a_restore_still_answers(hosts):
    model = Noting.from_pretrained(WINDOWED)

    assert take_turn(hosts(model, "noting")[-1], prompt("notes", 100))[1] == 0


def test_a_hybrids_checkpoint_takes_no_graph_of_a_compiled_forward(hosts):
    model, graphs = AutoModelForCausalLM.from_pretrained(WINDOWED), []
    model.forward = torch.compile(model.forward, backend=lambda graph, _: graphs.append(graph) or graph)
    try:
        turn = hosts(model)[0].restore(None, prompt("no graph", 100))
    finally:
        torch.compiler.reset()

    assert (turn.cache.get_seq_length(), graphs) == (96, [])


def test_a_model_that_counts_from_zero_must_be_told_its_positions(hosts):
    here, _ = hosts(model := bamba())
    tokens = prompt("no positions", 100)

    with pytest.raises(ValueError, match=r"tensorkeel cannot .* without position_ids"):
        model(torch.tensor([tokens[96:]]), past_key_values=here.restore(None, tokens).cache)


@pytest.mark.parametrize("family", ["bloom", "mpt"])
@pytest.mark.parametrize("repeats", [False, True])
@pytest.mark.parametrize(
    "options",
    [{"prompt_lookup_num_tokens": 4}, {"prefill_chunk_size": 16}, {"use_cache": False}, {}],
    ids=str,
)
def test_a_model_without_positions_may_be_fed_its_prompt_again(hosts, family, repeats, options):
    here, there = hosts(small(family, tie_word_embeddings=False))
    tokens, options = prompt(f"{repeats} {options}", 80), {"use_cache": True} | options
    if repeats:
        tokens[64:] = tokens[:16]
    take_turn(here, tokens[:70], use_cache=True)

    answer, restored = take_turn(here, tokens, count=20, **options)

    cached = take_turn(there, answer + prompt("next", 5), use_cache=True)[1]
    assert (restored, cached) == (32 if repeats else 64, 96)


@pytest.mark.parametrize(
    ("family", "folder"), [(LlamaForCausalLM, TINY), (Gemma3ForCausalLM, WINDOWED)], ids=["dense", "windowed"]
)
def test_a_model_whose_forward_does_not_name_the_mask_is_not_fed_its_prompt_twice(
    hosts, family, folder, caplog
):
    class Unnamed(family):
        def forward(self, input_ids=None, position_ids=None, **options):
            return super().forward(input_ids, position_ids=position_ids, **options)

    tokens = prompt("twice", 100)

    assert [take_turn(it, tokens)[1] for it in hosts(Unnamed.from_pretrained(folder), "unnamed")] == [0, 0]
    assert "does not name attention_mask" in caplog.text


def small_for_pictures(family, **settings):
    torch.manual_seed(0)
    sizes = TEXT | {"num_key_value_heads": 4, "head_dim": 32, "out_hidden_size": 128, "pad_token_id": 1}
    sizes |= {"embed_dim": 128, "ffn_dim": 64, "layers": 2, "attention_heads": 4, "depth": 1, "num_heads": 4}
    sizes |= {"initializer_range": 0.2, "init_std": 0.2} | settings
    parts = {
        part: {name: sizes.get(name, value) for name, value in values.items()}
        for part, values in AutoConfig.for_model(family).to_dict().items()
        if part in ("text_config", "vision_config")
    }
    return AutoModelForImageTextToText.from_config(AutoConfig.for_model(family, **parts)).eval()


@pytest.mark.parametrize("family", ["hyperclovax_vision_v2", "kosmos-2.5"])
@pytest.mark.parametrize(
    "options",
    [{"prompt_lookup_num_tokens": 4}, {"prefill_chunk_size": 16}, {"use_cache": False}, {}],
    ids=str,
)
def test_a_model_whose_generate_drops_the_positions_is_served_as_one_without(hosts, family, options):
    here, there = hosts(small_for_pictures(family))
    tokens = prompt(str(options), 100)
    take_turn(here, tokens[:70])

    answer, restored = take_turn(here, tokens, **options)

    assert (restored, take_turn(there, answer + prompt("next", 5))[1]) == (64, 96)


def test_a_model_that_counts_in_its_own_way_must_not_be_told_its_positions(hosts):
    here, _ = hosts(model := small_for_pictures("kosmos-2.5"))
    tokens, positions = prompt("told", 100), torch.arange(100).unsqueeze(0)
    turn = here.restore(None, tokens)

    model(input_ids=torch.tensor([tokens]), position_ids=positions, past_key_values=turn.cache)

    assert not turn.save(tokens)
    assert [take_turn(here, tokens)[1] for _ in range(2)] == [0, 96]


def test_a_model_that_does_not_count_padding_shares_no_prompt_that_has_some(hosts):
    here, there = hosts(small_for_pictures("kosmos-2.5"))
    tokens, mask = [*prompt("padded", 20), *[1] * 10, *prompt("the rest", 70)], torch.ones(1, 100).long()

    assert [take_turn(sessions, tokens, attention_mask=mask)[1] for sessions in (here, there)] == [0, 0]


@pytest.mark.parametrize("make", [bamba, partial(small, "llama")], ids=["hybrid", "dense"])
def test_a_model_that_is_quantized_dynamically_is_refused(hosts, make):
    with pytest.raises(ValueError, match=r"tensorkeel cannot .* quantized dynamically"):
        hosts(torch.ao.quantization.quantize_dynamic(make(), {torch.nn.Linear}))


def test_a_model_whose_head_alone_is_quantized_dynamically_is_served(hosts):
    model = torch.ao.quantization.quantize_dynamic(small("llama"), {"lm_head"})
    here, there = (Sessions(model, it.layer, weights="a quantized head") for it in hosts(small("llama")))
    tokens = prompt("a quantized head", 100)
    take_turn(here, tokens[:70])

    assert take_turn(there, tokens)[1] == 64


def test_a_model_that_takes_only_single_tokens_after_its_prompt_is_refused(hosts):
    sizes = {"hidden_size": 64, "decoder_ffn_dim": 64, "num_decoder_layers": 2, "num_encoder_layers": 2}

    with pytest.raises(ValueError, match=r"tensorkeel cannot .* failed to continue"):
        hosts(AutoModelForCausalLM.from_config(AutoConfig.for_model("prophetnet", **sizes)).eval())


def test_a_model_that_puts_tokens_of_its_own_before_the_prompt_is_refused(hosts):
    with pytest.raises(ValueError, match=r"tensorkeel cannot .* one entry for each token"):
        hosts(small("cpmant", dim_head=32, dim_ff=64))


def test_a_restored_cache_is_refused_to_a_call_that_would_overlook_it(hosts):
    here, _ = hosts(model := small("whisper", decoder_layers=2, decoder_attention_heads=4, pad_token_id=0))
    tokens = prompt("overlooked", 97)
    take_turn(here, tokens)

    with pytest.raises(ValueError, match=r"tensorkeel cannot .* use_cache=False"):
        generate(model, tokens, here.restore(None, tokens).cache, use_cache=False)


def test_a_wrapper_that_puts_tokens_before_the_prompt_as_prompt_tuning_does_is_refused(hosts):
    class Tuned(torch.nn.Module):
        def __init__(self, inner):
            super().__init__()
            self.inner, self.config, self.device, self.dtype = inner, inner.config, inner.device, inner.dtype
            self.get_output_embeddings = inner.get_output_embeddings

        def forward(self, input_ids, **options):
            return self.inner(torch.nn.functional.pad(input_ids, (8, 0)), **options)

    with pytest.raises(ValueError, match=r"tensorkeel cannot .* one entry for each token"):
        hosts(Tuned(small("llama").eval()))


def test_a_model_whose_positions_begin_at_one_is_refused(hosts):
    with pytest.raises(ValueError, match=r"tensorkeel cannot .* from 0"):
        hosts(small_for_pictures("paligemma"))


def test_a_model_with_layers_that_attend_to_a_picture_is_refused(hosts):
    layers = {"num_hidden_layers": 3, "cross_attention_layers": [1], "num_global_layers": 1}

    with pytest.raises(ValueError, match=r"tensorkeel cannot .* keep nothing for text"):
        hosts(small_for_pictures("mllama", **layers))


def test_implementations_of_attention_share_no_block(hosts):
    model = small("gemma2", num_key_value_heads=4, head_dim=32, query_pre_attn_scalar=1)
    tokens = prompt("capped", 100)
    model.set_attn_implementation("sdpa")
    here, there = hosts(model)
    assert [take_turn(sessions, tokens)[1] for sessions in (here, there)] == [0, 96]

    model.set_attn_implementation("eager")

    assert [take_turn(sessions, tokens)[1] for sessions in (here, *hosts(model))] == [0, 0, 96]


def test_a_forward_that_is_compiled_as_one_graph_takes_turns(hosts):
    model, tokens = AutoModelForCausalLM.from_pretrained(TINY), prompt("compiled", 300)
    options = {"min_new_tokens": 4, "max_new_tokens": 4, "do_sample": False}
    prompts = [torch.tensor([tokens[:length]]) for length in (70, 110, 200, 300)]
    answers = [model.generate(ids, **options)[0].tolist() for ids in prompts]
    model.forward = torch.compile(model.forward, fullgraph=True, backend="eager")
    try:
        here, _ = hosts(model)
        for ids, answer, cached in zip(prompts, answers, (0, 64, 96, 192), strict=True):
            turn = here.restore("compiled", ids[0].tolist())
            assert turn.cached_tokens == cached
            assert model.generate(ids, past_key_values=turn.cache, **options)[0].tolist() == answer
            assert turn.save(answer)
    finally:
        torch.compiler.reset()


@contextmanager
def trained(model):
    before, ids = deepcopy(model.state_dict()), torch.tensor([prompt("lesson", 20)])
    model(ids, labels=ids).loss.backward()
    torch.optim.AdamW(model.parameters(), lr=5e-3).step()
    yield
    model.load_state_dict(before)


@contextmanager
def with_one_row_written(model):
    row = model.model.layers[0].self_attn.v_proj.weight.data[5]
    row.neg_()
    yield
    row.neg_()


def steered(model):
    return model.model.layers[0].register_forward_hook(lambda module, inputs, output: output + 1)


def steered_from_outside(model):
    return torch.nn.modules.module.register_module_forward_hook(
        lambda module, inputs, output: output + 1 if module is model.model.layers[0] else None
    )


def with_another_forward(model):
    forward = (mlp := model.model.layers[0].mlp).forward
    return patch.object(mlp, "forward", wraps(forward)(lambda states: -forward(states)))


def with_a_patched_class(model):
    return patch.object(modeling_llama.LlamaMLP, "forward", lambda self, states: states)


def with_a_patched_function(model):
    return patch.object(modeling_llama, "rotate_half", lambda states: states)


def with_another_models_function(model):
    return patch.object(modeling_llama, "rotate_half", modeling_cohere.rotate_half)


def with_another_function_of_torch(model):
    return patch("torch.nn.functional.silu", torch.tanh)


def with_a_patched_method_of_tensors(model):
    return patch.object(torch.Tensor, "cos", lambda tensor: torch.cos(2 * tensor))


class Negating(torch.overrides.TorchFunctionMode):
    def __torch_function__(self, function, types, arguments=(), options=None):
        result = function(*arguments, **options or {})
        return -result if function is torch.nn.functional.silu else result


def in_a_mode(model):
    return Negating()


def with_another_scale(model):
    return patch.object(model.model.layers[0].self_attn, "scaling", 1.0)


def with_another_flag(model):
    return patch.object(model.model.layers[0].self_attn, "is_causal", False)


def with_another_layer(model):
    return patch.dict(model.model.layers[0].mlp._modules, act_fn=torch.nn.Tanh())


@pytest.mark.parametrize(
    "changed",
    [
        *(trained, with_one_row_written, steered, steered_from_outside, with_another_forward),
        *(with_a_patched_class, with_a_patched_function, with_another_scale, with_another_layer),
        *(with_another_function_of_torch, with_a_patched_method_of_tensors, in_a_mode),
        *(with_another_models_function, with_another_flag),
    ],
)
def test_a_model_shares_only_while_it_is_as_its_namespace_says(hosts, changed, caplog):
    here, there = hosts(model := small("llama"))
    tokens = prompt(changed.__name__, 100)
    begun = here.restore(None, tokens)
    with changed(model):
        assert [take_turn(sessions, tokens)[1] for sessions in (here, hosts(model)[0])] == [0, 0]
        answer = generate(model, tokens, begun.cache)
    assert not begun.save(answer)
    assert "does not use the shared cache" in caplog.text

    assert [take_turn(sessions, tokens)[1] for sessions in (there, here)] == [0, 96]

    restored = here.restore(None, tokens)
    with changed(model):
        assert take_turn(there, tokens)[1] == 0
        with pytest.raises(ValueError, match="tensorkeel cannot use a restored cache"):
            generate(model, tokens, restored.cache)


def test_a_patch_of_what_the_model_does_not_call_ends_no_sharing(hosts):
    with patch("torch.load", lambda *_: None), patch("torch.nn.functional.conv3d", torch.tanh):
        assert [take_turn(it, prompt("uncalled", 100))[1] for it in hosts(small("llama"))] == [0, 96]


def test_the_step_that_our_loader_wraps_takes_its_arguments_by_keyword_as_load_adapter_gives_them():
    ours = PreTrainedModel._load_pretrained_model

    def by_keyword(*arguments, **options):
        return ours(**inspect.signature(ours.__wrapped__).bind(*arguments, **options).arguments)

    expected = AutoModelForCausalLM.from_pretrained(TINY)
    with patch.object(PreTrainedModel, "_load_pretrained_model", staticmethod(by_keyword)):
        assert AutoModelForCausalLM.from_pretrained(TINY).lm_head.weight.equal(expected.lm_head.weight)


class Own(LlamaForCausalLM):
    def forward(self, input_ids=None, attention_mask=None, position_ids=None, inputs_embeds=None, **options):
        embeddings = self.steer.by(self.get_input_embeddings()(input_ids))
        return super().forward(None, attention_mask, position_ids, inputs_embeds=embeddings, **options)


def test_a_model_with_a_class_of_the_callers_shares_only_under_a_label(hosts, caplog):
    def cached(by, label):
        model = Own.from_pretrained(TINY)
        model.steer = SimpleNamespace(by=by)
        return take_turn(hosts(model, label)[0], prompt("own", 100))[1]

    assert [cached(by, None) for by in (torch.abs, torch.neg, torch.abs)] == [0, 0, 0]
    assert "Own, so it shares nothing without a label" in caplog.text
    assert [cached(by, by.__name__) for by in (torch.abs, torch.neg, torch.abs)] == [0, 0, 96]


def test_the_hooks_by_which_transformers_records_states_end_no_sharing(hosts):
    here, there = hosts(model := small("llama"))
    tokens = prompt("recorded", 100)
    model(torch.tensor([tokens]), output_hidden_states=True)

    assert [take_turn(sessions, tokens)[1] for sessions in (here, there)] == [0, 96]


def test_a_model_that_compressed_tensors_rounds_shares_with_those_that_round_alike(hosts):
    from compressed_tensors import quantization

    def rounding_to(bits):
        inputs = {"num_bits": bits, "strategy": "token", "dynamic": True}
        groups = {"all": quantization.QuantizationScheme(targets=["Linear"], input_activations=inputs)}
        config = quantization.QuantizationConfig(config_groups=groups)
        quantization.apply_quantization_config(model := small("llama"), config)
        return hosts(model)[0]

    def cached(sessions):
        turn = sessions.restore(None, tokens := prompt("rounded", 100))
        turn.save(generate(sessions.model, tokens, turn.cache))
        return turn.cached_tokens

    assert [cached(rounding_to(bits)) for bits in (8, 8, 4)] == [0, 96, 0]
    (sessions := rounding_to(8)).model.apply(quantization.disable_quantization)
    assert cached(sessions) == 0


@pytest.mark.parametrize("replaced", [None, "function", "forward", "callee"])
def test_a_function_that_the_package_kernels_has_only_wrapped_ends_no_sharing(hosts, replaced, monkeypatch):
    def unrotated(queries, keys, *_):
        return queries, keys

    function = unrotated if replaced == "function" else modeling_llama.apply_rotary_pos_emb

    class Func(torch.nn.Module):
        """As `use_kernel_forward_from_hub` makes it."""

        __module__ = "kernels.layer.layer"

        def forward(self, *arguments):
            return function(*arguments)

    with patch.object(modeling_llama, "apply_rotary_pos_emb", Func()) as wrapper:
        if replaced == "forward":
            wrapper.forward = unrotated
        if replaced == "callee":
            monkeypatch.setattr(modeling_llama, "rotate_half", lambda states: states)
        cached = [take_turn(it, prompt(f"kernels {replaced}", 100))[1] for it in hosts(small("llama"))]

    assert cached == [0, 0 if replaced else 96]
