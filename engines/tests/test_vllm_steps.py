"""How many of a busy engine's steps a request loses to its lookup."""

import re
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import pytest
from harness.models import TINY
from harness.process import running
from harness.vllm_server import Vllm, connector
from support import cluster_of, prompt


@pytest.mark.parametrize(("name", "ranks"), [("Counted", 1), ("Counted", 2), ("CountedAfar", 2)])
def test_a_lookup_takes_no_step_unless_a_worker_is_on_another_host(name, ranks):
    flags = ["--tensor-parallel-size", ranks, *connector(name, "faulty_connectors")]
    known, is_running = prompt("known", 650), Event()
    with cluster_of(3) as cluster, running(Vllm(TINY, cluster.socket(0), flags)) as (engine,):
        first = engine.generate(known, "chat")
        engine.forget()
        with ThreadPoolExecutor(1) as pool:
            busy = pool.submit(engine.generate, prompt("busy", 40), None, 100, is_running.set)
            is_running.wait()
            miss, hit = engine.generate(prompt("new", 650)), engine.generate(known, "chat")
            busy.result()

        assert (miss.cached_tokens, hit.cached_tokens, hit.tokens) == (0, 640, first.tokens)
        lost = list(map(int, re.findall(r"a lookup took (\d+) steps", engine.log)))
        assert [steps > 0 for steps in lost] == 4 * [name == "CountedAfar"], lost
