"""One engine computes a prompt, and another on another host decodes from it."""

from concurrent.futures import ThreadPoolExecutor
from itertools import count
from types import SimpleNamespace

import pytest
import tensorkeel as tk
from harness.models import TINY
from harness.process import running, until
from harness.vllm_server import Vllm, connector
from support import cluster_of, prompt

WAIT = {"do_remote_prefill": True}
ALL_BLOCKS = 1000
_salts = count()


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    gate = tmp_path_factory.mktemp("gate") / "blocks"
    gate.write_text(str(ALL_BLOCKS))
    producing = connector("Gated", "faulty_connectors", role="kv_producer", gate=str(gate))
    with (
        cluster_of(4) as cluster,
        running(
            Vllm(TINY, cluster.socket(0), [*producing, "--max-num-batched-tokens", 256]),
            Vllm(TINY, cluster.socket(1), [*connector(), "--max-num-seqs", 4]),
            Vllm(TINY, cluster.socket(2), connector(role="kv_consumer", timeout=3)),
        ) as (producer, decoder, consumer),
    ):
        yield SimpleNamespace(
            cluster=cluster,
            cache=cluster.connect(3).cache(producer.namespaces[0]),
            let_save=lambda blocks: gate.write_text(str(blocks)),
            **{"producer": producer, "decoder": decoder, "consumer": consumer},
        )


def prefill(site, tokens, session=None):
    """As a proxy asks for it. Gives the first token, and what to tell the decoder."""
    body = {"model": "model", "prompt": tokens, "session_id": session, "max_tokens": 1, "temperature": 0}
    body |= {"return_token_ids": True, "kv_transfer_params": {"do_remote_decode": True}}
    answer = site.producer.call("/v1/completions", body)
    # With this, the decoder would report the producer's cached tokens in place of its own.
    answer["kv_transfer_params"].pop("remote_prefill_cached_tokens", None)
    return answer["choices"][0]["token_ids"], answer["kv_transfer_params"]


def cold(site, tokens):
    return site.consumer.generate(tokens, cache_salt=f"cold {next(_salts)}").tokens


def test_a_hundred_handovers_are_a_hundred_full_hits(site):
    def hand_over(index):
        tokens, session = prompt(f"handover {index}", 250 + index), f"chat {index}" if index % 2 else None
        first, told = prefill(site, tokens, session)
        answer = site.decoder.generate(tokens, session, 1, kv_transfer_params=told)
        return answer.tokens == first, answer.cached_tokens

    with ThreadPoolExecutor(8) as pool:
        outcomes = list(pool.map(hand_over, range(100)))

    assert outcomes == [(True, (249 + index) // 32 * 32) for index in range(100)]


def test_control_a_decoder_that_is_not_told_to_wait_recomputes(site):
    tokens = prompt("not told")
    site.let_save(0)
    prefill(site, tokens)

    cached = site.decoder.generate(tokens).cached_tokens

    site.let_save(ALL_BLOCKS)
    site.producer.forget()
    assert cached == 0


@pytest.mark.parametrize("session", [None, "early"])
def test_blocks_travel_to_a_decoder_that_is_asked_early_while_later_ones_are_not_there(site, session):
    tokens, node = prompt(f"early {session}"), site.cluster.connect(1)
    before = node.status()["fetched_bytes"]
    site.let_save(8)

    with ThreadPoolExecutor() as pool:
        decoding = pool.submit(site.decoder.generate, tokens, session, kv_transfer_params=WAIT)
        prefill(site, tokens, session)
        until(lambda: decoding.done() or node.status()["fetched_bytes"] - before >= 256 * 4096)
        site.let_save(ALL_BLOCKS)
        answer = decoding.result()

    assert (answer.tokens, answer.cached_tokens) == (cold(site, tokens), 640)


def test_the_next_prefill_has_what_the_decoder_generated(site):
    tokens = prompt("next turn")
    _, told = prefill(site, tokens, "next turn")
    tokens += site.decoder.generate(tokens, "next turn", 100, kv_transfer_params=told).tokens
    site.decoder.forget()

    assert site.producer.generate(tokens, "next turn", 1).cached_tokens == 736


def test_a_consumer_stores_nothing_and_leaves_a_session_at_its_home(site):
    tokens = prompt("consumed")
    _, told = prefill(site, tokens, "consumed")
    site.producer.forget()

    assert site.consumer.generate(tokens, "consumed", 100, kv_transfer_params=told).cached_tokens == 640
    site.consumer.generate(tokens := prompt("never stored"), "never stored")
    site.consumer.generate(tokens)
    site.consumer.forget()

    assert (site.cache.home("consumed"), len(site.cache.read("consumed"))) == ("host-0", 20)
    with pytest.raises(tk.Miss):
        site.cache.read("never stored")
    assert site.decoder.generate(tokens).cached_tokens == 0


def test_a_request_is_fetched_while_it_is_queued(site):
    tokens, node = prompt("queued"), site.cluster.connect(1)
    prefill(site, tokens)
    site.producer.forget()
    before = node.status()["fetched_bytes"]
    # These take all of the decoder's places, until they are hung up on.
    body = {"model": "model", "prompt": [100], "max_tokens": 2000, "ignore_eos": True, "stream": True}
    others = [site.decoder.open("/v1/completions", body) for _ in range(4)]
    assert all(other.readline() for other in others)

    with ThreadPoolExecutor() as pool:
        queued = pool.submit(site.decoder.generate, tokens)
        finished = site.decoder.metric("request_success_total")
        until(lambda: node.status()["fetched_bytes"] - before >= 640 * 4096)
        assert site.decoder.metric("request_success_total") == finished
        for other in others:
            other.close()

        assert queued.result().cached_tokens == 640


def test_a_producer_that_dies_costs_only_recomputation(site):
    tokens, node = prompt("dying"), site.cluster.connect(0)
    expected = cold(site, tokens)
    site.producer.forget()
    site.let_save(8)
    _, told = prefill(site, tokens, "dying")
    site.producer.wait_for_session(node, "dying", 256)
    site.cluster.kill(0)

    with ThreadPoolExecutor() as pool:
        decoding = pool.submit(site.consumer.generate, tokens, "dying", kv_transfer_params=told)
        assert (told["do_remote_prefill"], decoding.result().tokens) == (True, expected)

    # Without its node it promises nothing, so that no decoder waits in vain.
    site.let_save(ALL_BLOCKS)
    until(lambda: not prefill(site, prompt(None, 70))[1]["do_remote_prefill"])

    site.producer.stop()
    tokens = prompt("dead")
    answer = site.consumer.generate(tokens, kv_transfer_params=WAIT)
    assert (answer.tokens, answer.cached_tokens) == (cold(site, tokens), 0)
