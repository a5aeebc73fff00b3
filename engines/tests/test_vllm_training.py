"""The example of docs/training.md, and then all the ways in which weights may become unknown."""

import random
from concurrent.futures import ThreadPoolExecutor
from threading import Event
from types import SimpleNamespace

import pytest
import train
from harness.models import TINY
from harness.process import TIMEOUT_S, running, until
from harness.vllm_server import connector
from support import cluster_of, prompt
from tensorkeel.engines.checkout import checkout

STEPS, WHOLE = 2, 640
ALARM = "THIS ENGINE MAY NOT ANSWER AS THE NEW VERSION DOES"


@pytest.fixture(scope="module")
def site():
    """Two engines that have started with step 0, and a fresh one with the last step."""
    with cluster_of(4) as cluster, train.trainers(cluster, TINY, STEPS, rate=0.3):
        labelled = connector(label="run-1")
        extension = ["--worker-extension-cls", "meddling.Meddler", *labelled]
        engines = [train.engine_on(cluster, host, 0, extension) for host in train.REPLICAS]
        with running(*engines, train.engine_on(cluster, 0, STEPS, labelled)) as (first, second, fresh):
            steps = [train.await_checkout(cluster.connect(2), step) for step in range(STEPS + 1)]
            yield SimpleNamespace(cluster=cluster, first=first, second=second, fresh=fresh, steps=steps)


def stored_by(engine):
    tokens = prompt(None)
    answer = engine.generate(tokens)
    engine.forget()
    return tokens, answer.tokens


def assert_sharing(site, shares):
    """Whether the first engine gets the fresh one's blocks, gives it any, and says so."""
    tokens, expected = stored_by(site.fresh)
    answer = site.first.generate(tokens)
    assert answer.cached_tokens == WHOLE * shares
    assert answer.tokens == expected or not shares
    until(lambda: site.first.metric("tensorkeel_sharing") == shares)
    assert site.fresh.generate(stored_by(site.first)[0]).cached_tokens == WHOLE * shares


def test_engines_share_again_after_each_step_and_answer_as_a_fresh_one_does(site):
    tokens, seen = prompt("trained"), []
    for step in range(STEPS + 1):
        computed, loaded = train.follow(site.cluster, [site.first, site.second], step, tokens)

        assert (computed.cached_tokens, loaded.cached_tokens) == (0, WHOLE)
        assert loaded.tokens == computed.tokens not in seen
        seen.append(computed.tokens)

    assert site.fresh.generate(tokens, cache_salt="cold").tokens == seen[-1]
    assert_sharing(site, True)


@pytest.mark.parametrize("method", ["negate_a_norm", "negate_the_rotary_table"])
def test_a_change_that_bypasses_vllm_ends_the_sharing_until_it_is_undone(site, method):
    site.first.switch_to(site.steps[-1])
    for shares in (False, True):
        with site.first.paused():
            site.first.open("/collective_rpc", {"method": method}).close()

        assert_sharing(site, shares)


def test_an_engine_whose_reload_gives_other_tensors_than_a_start_does_is_kept_apart(site):
    site.first.open("/collective_rpc", {"method": "spoil_the_next_reload"}).close()
    for shares in (False, True):
        site.first.switch_to(site.steps[-1])

        assert_sharing(site, shares)
    assert ALARM in site.first.log


def test_a_version_with_only_some_of_the_tensors_gives_unknown_weights(site):
    client = site.cluster.connect(0)
    with client.weights(train.MODEL, "1") as whole:
        client.publish(train.MODEL, "part", {"model.norm.weight": whole.tensors["model.norm.weight"]})
    for engine, start in zip((site.first, site.second), site.steps, strict=False):
        engine.switch_to(start)
        engine.switch_to(checkout(client, train.MODEL, "part"))

    assert site.second.generate(stored_by(site.first)[0]).cached_tokens == 0


def test_nothing_is_shared_while_vllm_has_pages_of_the_old_weights(site):
    tokens = prompt("kept")
    site.first.switch_to(site.steps[0])
    site.first.generate(tokens[:300])

    site.first.reload(site.steps[-1])
    assert site.first.generate(tokens).cached_tokens == 288
    site.first.forget()

    assert site.fresh.generate(tokens).cached_tokens == 0
    assert_sharing(site, True)


def test_a_request_that_runs_across_a_switch_stores_nothing(site):
    tokens, has_begun = prompt("across"), Event()
    site.first.switch_to(site.steps[0])

    with ThreadPoolExecutor() as pool:
        answer = pool.submit(site.first.generate, tokens, tokens=300, on_first_token=has_begun.set)
        assert has_begun.wait(TIMEOUT_S)
        site.first.switch_to(site.steps[-1])
        answer.result()
    site.first.forget()

    assert site.fresh.generate(tokens).cached_tokens == 0


def test_whatever_befalls_its_neighbour_an_untouched_engine_answers_as_from_its_own_blocks(site):
    engine, chance = site.first, random.Random(1)

    def call(method):
        engine.open("/collective_rpc", {"method": method}).close()

    def pause():
        with engine.paused():
            pass

    events = [
        lambda: engine.switch_to(chance.choice(site.steps[:-1])),
        lambda: engine.reload(chance.choice(site.steps)),
        lambda: call("negate_a_norm"),
        lambda: call("spoil_the_next_reload") or engine.switch_to(site.steps[-1]),
        pause,
    ]
    for happening in [*chance.sample(events, len(events)), *chance.choices(events, k=3), None]:
        if happening is None or chance.random() < 0.5:
            engine.switch_to(site.steps[-1])
        during, after = prompt(None, 100), prompt(None, 100)
        body = {"model": "model", "prompt": during, "max_tokens": 1000, "ignore_eos": True, "stream": True}
        with engine.open("/v1/completions", body):  # Its client hangs up.
            if happening:
                happening()
            engine.generate(after, tokens=1)
        engine.forget()

        for tokens in (during, after):
            # The second comes from vLLM's own cache, so that it is rounded as any hit is.
            _, own = (site.fresh.generate(tokens, tokens=4, cache_salt="own") for _ in range(2))
            answer = site.fresh.generate(tokens, tokens=4)
            assert answer.tokens == own.tokens
    assert answer.cached_tokens == 96
