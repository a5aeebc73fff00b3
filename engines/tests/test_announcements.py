"""The events for a node's changes, and the tokens in them, without an engine."""

import random
from array import array
from contextlib import nullcontext
from types import SimpleNamespace

import pytest
from harness.process import until
from support import cluster_of
from tensorkeel.engines.layer import Layer
from tensorkeel.engines.vllm.announcements import Announcements
from tensorkeel.engines.vllm.groups import Groups
from tensorkeel.engines.vllm.tokens import Record, Tokens
from vllm.distributed.kv_events import BlockStored
from vllm.v1.core.kv_cache_utils import maybe_convert_block_hash as hash_of


def test_in_whatever_order_blocks_come_and_go_none_is_announced_before_its_parent_or_left_out():
    chance, records = random.Random(1), {}
    for number in range(60):
        parent = chance.choice([None, *list(records)[-3:] * 5])
        position = records[parent].position + 1 if parent else 0
        records[number.to_bytes(32)] = Record(position, parent, array("I", [number]).tobytes(), None)
    announcements, told, unknown = Announcements(1, 0, None), {}, set()

    for round in range(500):
        tiers = ["home", "home", "spare", "disk", None]
        changes = [(key, chance.choice(tiers)) for key in chance.sample(list(records), 8)]
        events, waiting = announcements.change(changes)
        unknown.update(waiting)
        found = [key for key in sorted(unknown) if round % 10 == 0 or chance.random() < 0.5]
        unknown.difference_update(found)
        for event in events + announcements.announce({key: records[key] for key in found}):
            if not isinstance(event, BlockStored):
                assert [told.pop(it) for it in event.block_hashes] == [event.medium] * len(event.block_hashes)
                continue
            parent = event.parent_block_hash
            for block, token in zip(event.block_hashes, event.token_ids, strict=True):
                key = token.to_bytes(32)
                assert (block, parent) == (hash_of(key), records[key].parent and hash_of(records[key].parent))
                assert block not in told
                assert parent is None or parent in told
                told[block], parent = event.medium, block

        held = {hash_of(key): "CPU" if it == "home" else "STORAGE" for key, it in announcements.tiers.items()}
        assert told.items() <= held.items()
        for key in set(announcements.tiers) - unknown:
            parent = records[key].parent
            assert hash_of(key) in told or (parent and hash_of(parent) not in told)


def request_of(blocks, session=None):
    return SimpleNamespace(
        **dict.fromkeys(["prompt_embeds", "mm_features", "cache_salt", "resumable", "lora_request"]),
        request_id="request",
        session_id=session,
        block_hashes=[b"key %d" % at for at in range(blocks)],
        all_token_ids=list(range(2 * blocks)),
    )


def test_another_host_finds_the_tokens_of_keys_that_came_before_their_turn_had_ended():
    request, found = request_of(3000), {}
    with cluster_of(3) as cluster:
        here, there = (Tokens(Layer(cluster.socket(host)), "model", Groups(2)) for host in range(2))
        here.begin(request)
        here.want(request.block_hashes)
        assert len(here.find()) == 3000
        there.want(random.Random(1).sample(request.block_hashes, 3000))
        assert there.find() == {}

        here.end(request)
        here.find()

        until(lambda: found.update(there.find()) or len(found) == 3000)
    assert found[b"key 2999"] == (2999, b"key 2998", array("I", [5998, 5999]).tobytes(), None)


@pytest.mark.parametrize(
    "kind", [{"mm_features": [SimpleNamespace(mm_position=SimpleNamespace(offset=9))]}, {"resumable": True}]
)
def test_a_request_that_is_not_announced_does_not_silence_the_text_that_it_begins_with(kind):
    silent, plain, found = SimpleNamespace(**vars(request_of(6)) | kind), request_of(4), {}
    with cluster_of(2) as cluster:
        here, there = (Tokens(Layer(cluster.socket(host)), "model", Groups(2)) for host in range(2))

        def run(request):
            here.begin(request)
            here.end(request)
            here.want(request.block_hashes)
            return here.find()

        assert not any(record.tokens for record in run(silent).values())
        assert [bool(record.tokens) for record in run(plain).values()] == [True] * 4

        there.want(plain.block_hashes)
        until(lambda: run(plain) and (found.update(there.find()) or len(found) == 4))
    assert all(record.tokens for record in found.values())


@pytest.mark.parametrize(("salt", "is_stored"), [("plain", True), ("tenant:a", False), ("tenant:a b", False)])
def test_nothing_of_a_tenants_request_is_stored_outside_its_namespaces(salt, is_stored):
    request = SimpleNamespace(**vars(request_of(4)) | {"cache_salt": salt})
    with cluster_of(1) as cluster:
        tokens = Tokens(Layer(cluster.socket(0)), "model", Groups(2))
        tokens.begin(request)
        tokens.end(request)
        tokens.find()

        assert bool(cluster.connect().namespaces()) == is_stored


def test_a_key_that_was_given_up_on_is_looked_up_again_once_the_next_is_found():
    request, found = request_of(2), {}
    with cluster_of(2) as cluster:
        here, there = (Tokens(Layer(cluster.socket(host)), "model", Groups(2)) for host in range(2))
        here.want(request.block_hashes[:1])
        here._lookups.clear()  # As after its last try.

        def is_found():
            there.begin(request)
            there.end(request)
            there.find()
            if request.block_hashes[1] not in found:
                here.want(request.block_hashes[1:])
            found.update(here.find())
            return len(found) == 2

        until(is_found)


def test_keys_that_can_wait_are_looked_up_after_the_others():
    request, asked = request_of(10), []
    layer = SimpleNamespace(attempt=lambda _, fetch: fetch(SimpleNamespace(resolve=resolve)))

    def resolve(keys, timeout):
        asked.append(keys[0])
        return nullcontext([])

    tokens = Tokens(layer, "model", Groups(2))
    tokens.want(request.block_hashes[1:], can_wait=True)
    tokens.want(request.block_hashes[:1])

    until(lambda: tokens.find() or set(asked) == set(request.block_hashes))
    assert asked[0] == b"key 0"


def test_a_free_removes_the_tokens_of_its_session():
    with cluster_of(2) as cluster:
        tokens, client = Tokens(Layer(cluster.socket(0)), "model", Groups(2)), cluster.connect(1)
        client.cache("model").open("chat")

        def is_stored(request):
            """A save may run into its short timeout, and the next turn then makes up for it."""
            tokens.begin(request)
            tokens.end(request)
            tokens.find()
            return client.cache("tokens/model").prefix_len(request.block_hashes) == len(request.block_hashes)

        until(lambda: is_stored(request_of(10, "chat")))

        def has_gone():
            client.cache("model").free("chat")
            return client.cache("tokens/model").prefix_len([b"key 0"]) == 0

        until(has_gone)


@pytest.mark.parametrize("name", ["x" * 513, "\ud800", "~chain/" + "0" * 16], ids=range(3))
def test_tokens_are_stored_although_no_session_can_have_their_request_s_name(name):
    request = request_of(10, name)
    with cluster_of(2) as cluster:
        tokens = Tokens(Layer(cluster.socket(0)), "model", Groups(2))
        stored = cluster.connect(1).cache("tokens/model")

        def is_stored():
            tokens.begin(request)
            tokens.end(request)
            tokens.find()
            return stored.prefix_len(request.block_hashes) == 10

        until(is_stored)
