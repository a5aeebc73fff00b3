"""How many of a busy engine's steps a request loses to its lookup."""

import re
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import pytest
from harness.models import TINY
from harness.process import running, until
from harness.vllm_server import Vllm, connector
from support import cluster_of, prompt
from tensorkeel.engines.vllm.lines import Line, Lines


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


def test_a_thousand_requests_at_once_are_all_answered():
    prompts = [prompt(f"burst {index}", 33) for index in range(1000)]
    with cluster_of(1) as cluster, running(Vllm(TINY, cluster.socket(0), connector())) as (engine,):
        answer = engine.call("/v1/completions", {"model": "model", "prompt": prompts, "max_tokens": 1})

        assert len(answer["choices"]) == len(prompts)


def test_finds_begin_although_more_answers_are_unread_than_the_socket_holds():
    answers = []
    with ThreadPoolExecutor(2) as finders:
        line = Line(lambda find, answer: finders.submit(answer, find))
        lines = Lines.to([line.address])
        for find in range(5000):
            lines.send(find)
        line.catch_up(lines.sent)

        until(lambda: answers.extend(lines.answers(1)) or sorted(answers) == list(range(5000)))
