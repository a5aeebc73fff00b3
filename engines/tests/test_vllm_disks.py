"""A conversation that no host has in memory any more continues from the drives."""

from types import SimpleNamespace

import pytest
import tensorkeel as tk
from harness.drives import push_out, restored_bytes
from harness.models import TINY, WINDOWED
from harness.process import running, until
from harness.vllm_server import BLOCK_TOKENS, Vllm, connector
from recording import calls
from support import cluster_of, prompt

HOSTS = 4
MEMORY_BYTES = 16 << 20
BLOCK_BYTES = 128 << 10


@pytest.fixture(scope="module")
def site():
    with tk.LocalCluster(HOSTS, MEMORY_BYTES, disk="256MiB", metadata_members=1) as cluster:
        clients = [cluster.connect(host) for host in range(HOSTS)]
        engines = Vllm(TINY), *(Vllm(TINY, cluster.socket(host), connector()) for host in range(2))
        with running(*engines) as (cold, first, second):
            yield SimpleNamespace(clients=clients, cold=cold, first=first, second=second)


@pytest.mark.parametrize("session", [None, "idle"])
def test_a_conversation_that_was_pushed_out_of_memory_continues_on_another_host(site, session):
    history = prompt(f"idle {session}")
    history += site.first.generate(history, session, tokens=70).tokens
    saved_blocks = (len(history) - 1) // BLOCK_TOKENS
    site.first.forget()
    until(lambda: site.clients[0].status()["disk"]["queued_bytes"] == 0)
    push_out(site.clients, MEMORY_BYTES)
    history += prompt("the next question", 50)
    before = restored_bytes(site.clients[1])

    answer = site.second.generate(history, session, tokens=70)

    assert answer.tokens == site.cold.generate(history, tokens=70).tokens
    assert answer.cached_tokens == saved_blocks * BLOCK_TOKENS
    assert restored_bytes(site.clients[1]) - before == saved_blocks * BLOCK_BYTES
    site.second.forget()


def test_a_hybrids_latest_checkpoint_is_its_sessions_state_and_is_not_put():
    flags, sizes = ["--max-num-batched-tokens", 256], {"max_tokens": 1600, "cache_bytes": 16 << 20}
    with cluster_of(2, disk="256MiB") as cluster:
        flags += ["--enable-prefix-caching", *connector(module="recording")]
        with running(Vllm(WINDOWED, cluster.socket(0), flags, **sizes)) as (engine,):
            tokens, cache = prompt("state", 1200), cluster.connect(1).cache(*engine.namespaces)

            def take_turn(length, session, **options):
                answer = engine.generate(tokens[:length], session, **options)
                engine.forget()
                return answer.tokens, answer.cached_tokens

            cold, _ = take_turn(1200, "cold", cache_salt="other")
            assert [take_turn(length, "chat")[1] for length in (600, 900)] == [0, 576]
            cache.move("chat", to="host-1")

            assert take_turn(1200, "fork") == (cold, 896)
            assert calls(engine, "put") == []

            # A twin resumes from another session's state, and must keep one of its own.
            tokens = prompt("twins", 700)
            assert [take_turn(600, name)[1] for name in ("elder", "twin")] == [0, 576]
            cache.free("elder")
            assert take_turn(700, "twin")[1] == 576

            # A request without a session leaves blocks beyond that state.
            tokens += take_turn(700, None, tokens=80)[0]
            assert take_turn(780, "twin")[1] == 672
