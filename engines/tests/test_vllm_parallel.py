"""Tensor parallelism: the ranks share one record, in which each has its part of every block."""

import pytest
import torch
from harness.models import TINY, TINY_RETRAINED
from harness.process import running, until
from harness.vllm_server import Vllm, connector
from support import altered, cluster_of, prompt, two_readers
from tensorkeel.engines.checkout import checkout


@pytest.fixture(scope="module")
def site():
    """A client, two engines with two ranks, and one with one."""
    with cluster_of(3) as cluster:
        client = cluster.connect(2)
        client.publish("tiny", "1", TINY)
        flags = ["--load-format", "tensorkeel", *connector(), "--tensor-parallel-size"]
        model = checkout(client, "tiny", "1")
        engines = [Vllm(model, cluster.socket(host), [*flags, ranks]) for host, ranks in enumerate([2, 2, 1])]
        with running(*engines):
            yield client, *engines


def test_two_ranks_hand_a_conversation_to_two_others(site):
    client, first, second, _ = site
    tokens = prompt("parallel")
    cold = first.generate(tokens, "chat")
    first.forget()
    assert cold.cached_tokens == 0
    assert first.namespaces == second.namespaces
    (cache,) = map(client.cache, first.namespaces)

    def turn():
        answer = second.generate(tokens, "chat")
        second.forget()
        return answer.tokens, answer.cached_tokens

    assert turn() == (cold.tokens, 640)

    cache.open("chat").truncate(5)
    assert turn() == (cold.tokens, 160)
    assert turn() == (cold.tokens, 640)

    # The control: the last rank's blocks are really used.
    session = cache.open("chat")
    kept, last = (it.read("chat") for it in two_readers(client, cache.namespace))
    keys, parts = altered(last)
    blocks = [bytes(block.data) + bytes(part) for block, part in zip(kept, parts, strict=True)]
    session.append(keys, blocks, at=0, truncate=True)
    wrong, cached = turn()
    assert cached == 640
    assert wrong != cold.tokens


def test_two_ranks_and_one_share_a_cache_both_ways(site):
    client, two, _, one = site
    assert one.namespaces == two.namespaces
    cache = client.cache(*one.namespaces)

    def take_turn(engine, tokens):
        answer = engine.generate(tokens, session)
        engine.forget()
        return answer.tokens, answer.cached_tokens

    def numbers():
        return torch.cat([torch.from_dlpack(it) for it in cache.read(session)]).view(torch.float32)

    for writer, reader in (one, two), (two, one):
        tokens = prompt(session := f"from {writer is one}")
        (cold, _), own = take_turn(reader, tokens), numbers()
        cache.drop()

        assert take_turn(writer, tokens) == (cold, 0)
        # The ranks sum in another order, so the last bits differ.
        torch.testing.assert_close(numbers(), own, atol=1e-3, rtol=0)
        assert take_turn(reader, tokens) == (cold, 640)


def test_all_share_again_once_they_have_switched_to_other_weights(site):
    """It changes the engines, so it is the last that uses them."""
    (client, first, *others), tokens = site, prompt("parallel")
    client.publish("tiny", "2", TINY_RETRAINED)
    first.generate(tokens, "chat")
    first.forget()
    for engine in first, *others:
        engine.switch_to(checkout(client, "tiny", "2"))

    retrained = first.generate(tokens, "chat")
    first.forget()

    assert retrained.cached_tokens == 0
    for engine in others:
        answer = engine.generate(tokens, "chat")
        engine.forget()
        assert (answer.tokens, answer.cached_tokens) == (retrained.tokens, 640)


def test_ranks_save_again_after_one_has_waited_for_the_other_in_vain():
    with cluster_of(1) as cluster:
        faulty = connector("Forgetful", "faulty_connectors", timeout=2)
        with running(Vllm(TINY, cluster.socket(0), ["--tensor-parallel-size", 2, *faulty])) as (engine,):
            cache = cluster.connect(0).cache(*engine.namespaces)

            def is_saved():
                # Each turn replaces the last, and all share one queue of saves, which never runs empty.
                engine.generate(prompt(None, 100), "chat")
                return len(cache.read("chat")) > 0

            until(is_saved)
