"""A request that has lost the pages of its load must not keep room for them, or vLLM admits nobody."""

from concurrent.futures import ThreadPoolExecutor
from threading import Event

import pytest
from harness.models import TINY
from harness.process import TIMEOUT_S, running, until
from harness.vllm_server import Vllm, connector
from support import cluster_of, prompt

# Each set takes over half of the engine's pages.
LENGTHS = [[1300], [650] * 3]


@pytest.fixture(scope="module")
def engine():
    flags = ["--num-gpu-blocks-override", 70, "--max-num-seqs", 1, *connector("Steered", "faulty_connectors")]
    with cluster_of(1) as cluster, running(Vllm(TINY, cluster.socket(0), flags)) as (engine,):
        yield engine


def stored(engine, lengths):
    """Prompts, and what each gives with a hit."""
    prompts = [prompt(None, length) for length in lengths]
    answers = [(*engine.generate(tokens)[:2], len(tokens) // 32 * 32) for tokens in prompts]
    engine.forget()
    return prompts, answers


def held(engine, pool, prompts, name):
    """Requests whose loads have all begun."""
    before = engine.log.count("holds a load")
    requests = [pool.submit(engine.generate, tokens, request_id=name) for tokens in prompts]
    until(lambda: engine.log.count("holds a load") == before + len(prompts))
    return requests


@pytest.mark.parametrize("lengths", LENGTHS)
def test_loads_that_fail_together_are_tried_again(engine, lengths):
    prompts, expected = stored(engine, lengths)
    with ThreadPoolExecutor() as pool:
        requests = held(engine, pool, prompts, "hold-fail")
        engine.generate([100] * 8, request_id="release")

        assert [it.result()[:3] for it in requests] == expected


@pytest.mark.parametrize("lengths", LENGTHS)
def test_a_pause_comes_in_the_middle_of_loads(engine, lengths):
    prompts, expected = stored(engine, lengths)
    with ThreadPoolExecutor() as pool:
        requests = held(engine, pool, prompts, "hold")
        with engine.paused():
            pass

        assert [it.result()[:2] for it in requests] == [it[:2] for it in expected]


def test_a_pause_comes_while_a_request_that_has_loaded_waits_for_its_turn(engine):
    (prompts, (expected,)), has_begun = stored(engine, LENGTHS[0]), Event()
    with ThreadPoolExecutor() as pool:
        (waiting,) = held(engine, pool, prompts, "hold")
        before = engine.log.count("ended a load")
        other = pool.submit(engine.generate, [100] * 8, None, 600, has_begun.set, request_id="release")
        assert has_begun.wait(TIMEOUT_S)
        until(lambda: engine.log.count("ended a load") > before)
        with engine.paused():
            pass

        assert waiting.result()[:2] == expected[:2]
        assert len(other.result().tokens) == 600
