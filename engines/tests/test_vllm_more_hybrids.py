"""Further families, whose kinds of layers `test_vllm_hybrids` and `test_vllm_groups` go into."""

import re

import pytest
from harness.models import CHUNKED, GPT_OSS, GRANITE, UNEVEN
from harness.process import running
from harness.vllm_server import BLOCK_TOKENS, MAMBA_FLAGS, Vllm, connector
from support import cluster_of, prompt

# Otherwise vLLM has Llama 4's chunks keep all their tokens.
VARIABLES = {"VLLM_ALLOW_CHUNKED_LOCAL_ATTN_WITH_HYBRID_KV_CACHE": 1}
CACHING = ["--enable-prefix-caching"]


@pytest.mark.parametrize(
    ("model", "flags"),
    [(GPT_OSS, CACHING), (GRANITE, MAMBA_FLAGS), (CHUNKED, CACHING), (UNEVEN, CACHING)],
    ids=["gpt-oss", "granite", "llama 4", "gemma 4"],
)
def test_each_turn_on_another_host_is_what_vllm_alone_gives(model, flags):
    with cluster_of(2) as cluster:
        ours = [
            Vllm(model, cluster.socket(it), [*flags, *connector()], environment=VARIABLES) for it in (0, 1)
        ]
        with running(Vllm(model, flags=flags, environment=VARIABLES), *ours) as (alone, first, second):
            history, hits, checkpoint = prompt("chat", 600), [], 0
            for turn, engine in enumerate([first, second, first]):
                expected, answer = alone.generate(history), engine.generate(history, "chat")
                engine.forget()

                # vLLM itself also keeps the pages of a chunk that an answer has filled.
                cached = (
                    min(expected.cached_tokens, checkpoint) if model == CHUNKED else expected.cached_tokens
                )
                assert (answer.tokens, answer.cached_tokens) == (expected.tokens, cached)
                checkpoint = len(history) // BLOCK_TOKENS * BLOCK_TOKENS
                assert len(set(answer.tokens)) > 1
                hits.append(answer.cached_tokens)
                history += answer.tokens + prompt(f"turn {turn}", 475)
            assert hits[0] == 0 < hits[1] < hits[2]
            rooms = [re.findall(r"KV cache size: (\S+) tokens", one.log) for one in (first, alone)]
            assert rooms[0] == rooms[1] != []
