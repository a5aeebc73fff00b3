"""DeepSeek V4 with random weights: compressed pages, an indexer, windows and compressors' states."""

import json
import shutil

import pytest
import torch
from harness.models import TINY
from harness.process import running
from harness.vllm_server import Vllm, connector
from support import cluster_of, prompt, with_triton

CONFIG = {
    **{"architectures": ["DeepseekV4ForCausalLM"], "model_type": "deepseek_v4", "dtype": "bfloat16"},
    **{"vocab_size": 49152, "hidden_size": 128, "moe_intermediate_size": 128, "num_hidden_layers": 3},
    **{"num_attention_heads": 16, "num_key_value_heads": 1, "head_dim": 512, "qk_rope_head_dim": 64},
    **{"q_lora_rank": 128, "o_lora_rank": 128, "o_groups": 2, "sliding_window": 128},
    **{"n_routed_experts": 256, "n_shared_experts": 1, "num_experts_per_tok": 6, "num_hash_layers": 0},
    **{"index_n_heads": 64, "index_head_dim": 128, "index_topk": 512, "hc_mult": 4, "hc_sinkhorn_iters": 20},
    **{"hc_eps": 1e-6, "rms_norm_eps": 1e-6, "hidden_act": "silu", "swiglu_limit": 10.0},
    **{"scoring_func": "sqrtsoftplus", "topk_method": "noaux_tc", "routed_scaling_factor": 1.5},
    **{"max_position_embeddings": 4096, "rope_theta": 10000, "compress_rope_theta": 160000},
    **{"expert_dtype": "fp8", "num_nextn_predict_layers": 0, "tie_word_embeddings": False},
    **{"compress_ratios": [0, 4, 128], "norm_topk_prob": True},
    "rope_scaling": {"type": "yarn", "factor": 2, "original_max_position_embeddings": 2048},
}
FLAGS = ["--load-format", "dummy", "--block-size", 256, "--kv-cache-dtype", "fp8", "--tokenizer-mode", "hf"]


@pytest.mark.skipif(
    not torch.cpu._is_avx512_bf16_supported(), reason="vLLM has this model's kernels only for AVX-512 BF16"
)
def test_a_hit_gives_the_tokens_of_a_cold_run_and_control_other_blocks_give_others(tmp_path):
    model = shutil.copytree(TINY, tmp_path / "model", ignore=shutil.ignore_patterns("*.safetensors"))
    (model / "config.json").write_text(json.dumps(CONFIG))
    options = {"environment": with_triton(tmp_path), "module": "harness.vllm_with_sparse_attention"}
    flags = [*FLAGS, *connector(weights="random")]
    with (
        cluster_of(1) as cluster,
        running(Vllm(model, cluster.socket(0), flags, cache_bytes=256 << 20, **options)) as (engine,),
    ):

        def ask(tokens, session=None):
            answer = engine.generate(tokens, session, 6)
            engine.forget()
            return answer.tokens, answer.cached_tokens

        tokens, cache = prompt("sparse", 260), cluster.connect(0).cache(engine.namespaces[0])
        cold, _ = ask(tokens, "agent")
        assert ask(tokens) == (cold, 256)

        ask(prompt("other", 260), "other")
        own, other = cache.read("agent"), cache.read("other")
        cache.drop()
        cache.open("agent").append([it.key for it in own], [it.data for it in other], state=len(own) - 1)
        wrong, cached = ask(tokens, "agent")
        assert (cached, wrong != cold) == (256, True)
