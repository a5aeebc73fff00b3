"""gpt-oss and Granite, whose kinds of layers `test_vllm_hybrids` goes into."""

import re

import pytest
from harness.models import GPT_OSS, GRANITE
from harness.process import running
from harness.vllm_server import MAMBA_FLAGS, Vllm, connector
from support import cluster_of, prompt


@pytest.mark.parametrize(
    ("model", "flags"),
    [(GPT_OSS, ["--enable-prefix-caching"]), (GRANITE, MAMBA_FLAGS)],
    ids=["gpt-oss", "granite"],
)
def test_each_turn_on_another_host_is_what_vllm_alone_gives(model, flags):
    with cluster_of(2) as cluster:
        ours = [Vllm(model, cluster.socket(host), [*flags, *connector()]) for host in (0, 1)]
        with running(Vllm(model, flags=flags), *ours) as (alone, first, second):
            history, hits = prompt("chat", 600), []
            for turn, engine in enumerate([first, second, first]):
                expected, answer = alone.generate(history), engine.generate(history, "chat")
                engine.forget()

                assert (answer.tokens, answer.cached_tokens) == (expected.tokens, expected.cached_tokens)
                assert len(set(answer.tokens)) > 1
                hits.append(answer.cached_tokens)
                history += answer.tokens + prompt(f"turn {turn}", 475)
            assert hits[0] == 0 < hits[1] < hits[2]
            rooms = [re.findall(r"KV cache size: (\S+) tokens", one.log) for one in (first, alone)]
            assert rooms[0] == rooms[1] != []
