"""Blocks as they arrive over a slow link, in every way in which they can be asked for."""

from collections.abc import Iterator
from contextlib import suppress

import pytest
import tensorkeel as tk
from support import KIB, MIB, Contents, fresh, holds, until

CHUNKS, CHUNK_BLOCKS = 24, 8
WAYS = ["session", "keys of puts", "keys of a session", "turn", "turn of a new session"]


@pytest.fixture
def slow() -> Iterator[tk.LocalCluster]:
    """All chunks together take 3 s."""
    arguments = ["--spare-copies=never"]
    with tk.LocalCluster(3, "256MiB", link_rate="32MiB", metadata_members=1, node_args=arguments) as cluster:
        yield cluster


def stream_to_host_0(cluster: tk.LocalCluster, way: str) -> tuple[tk.Stream, Contents]:
    here, there = (cluster.connect(host).cache("model") for host in (0, 1))
    contents = fresh(CHUNKS * CHUNK_BLOCKS, 4 * MIB // CHUNK_BLOCKS)
    if way in ("keys of puts", "turn of a new session"):
        there.put(*contents)
    else:
        there.open("agent").append(*contents)
    if way.startswith("turn"):
        return here.turn("agent").stream(contents.keys), contents
    return here.open("agent").stream() if way == "session" else here.stream(contents.keys), contents


def contents_of(batches: list[tk.Blocks]) -> Contents:
    blocks = [block for batch in batches for block in batch]
    return Contents([block.key for block in blocks], [bytes(block.data) for block in blocks])


@pytest.mark.parametrize("way", WAYS)
def test_each_block_is_pinned_once_however_many_batches_there_are(slow: tk.LocalCluster, way: str) -> None:
    stream, contents = stream_to_host_0(slow, way)

    batches = list(stream.batches())

    assert len(batches) > 2
    assert sum(map(len, batches)) == CHUNKS * CHUNK_BLOCKS
    assert contents_of(batches) == contents
    assert [batch.arriving > 0 for batch in batches] == [True] * (len(batches) - 1) + [False]
    assert batches[-1].missed == 0


@pytest.mark.parametrize("way", WAYS)
def test_a_source_that_dies_leaves_a_prefix_and_the_rest_missed(slow: tk.LocalCluster, way: str) -> None:
    stream, contents = stream_to_host_0(slow, way)
    batches = stream.batches()
    received = [next(filter(len, batches))]

    slow.kill(1)
    received += batches

    count = sum(map(len, received))
    assert 0 < count == len(contents.keys) - received[-1].missed < len(contents.keys)
    assert contents_of(received) == contents.first(count)


@pytest.mark.parametrize("way", WAYS)
def test_a_stream_that_is_dropped_half_way_holds_nothing(slow: tk.LocalCluster, way: str) -> None:
    stream, _ = stream_to_host_0(slow, way)
    node = slow.connect(0)
    assert next(filter(len, stream.batches())).arriving > 0

    del stream
    node.cache("model").drop()

    until(lambda: (node.status()["pins"], node.status()["blocks"]) == (0, 0))


def test_a_stream_never_joins_two_lists_of_a_session(slow: tk.LocalCluster) -> None:
    here, there = (slow.connect(host).cache("model") for host in (0, 1))
    old, new = fresh(96, MIB), fresh(200)
    there.open("agent").append(*old)
    session = here.open("agent")
    batches = session.stream().batches()
    received = [next(batches)]

    session.append(*new, at=0, truncate=True)
    # With a further source, the fetch starts afresh when the first has died.
    slow.connect(2).cache("model").prefetch("agent", "host-2")
    slow.kill(1)
    with suppress(tk.Retryable):
        received += batches

    assert contents_of(received) == old.first(sum(map(len, received)))


def test_a_stream_of_a_node_that_has_restarted_fails_and_keeps_its_blocks(slow: tk.LocalCluster) -> None:
    stream, contents = stream_to_host_0(slow, "session")
    batches = stream.batches()
    first = next(batches)

    slow.kill(0)
    slow.restart(0)

    with pytest.raises(tk.Unavailable):
        list(batches)
    assert contents_of([first]) == contents.first(len(first))


def test_a_turn_streams_by_keys_from_where_its_session_parts_and_its_append_joins_the_two(
    cache: tk.Cache, remote: tk.Cache
) -> None:
    shared, dropped, by_keys, new = fresh(3), fresh(2), fresh(20, MIB), fresh(1)
    remote.open("agent").append(*shared + dropped)
    remote.put(*by_keys)
    turn, prompt = cache.turn("agent"), shared + by_keys + new

    assert turn.prefix_len(prompt.keys) == 23
    batches = list(turn.stream(prompt.keys).batches())
    turn.append(*new, at=23)

    assert (contents_of(batches), batches[-1].missed) == (shared + by_keys, 1)
    assert [batch.arriving > 0 for batch in batches] == [True] * (len(batches) - 1) + [False]
    assert holds(remote.read("agent"), prompt)


def test_a_session_tells_how_far_it_has_some_keys_before_its_blocks_are_here() -> None:
    with tk.LocalCluster(hosts=2, memory="64MiB", link_rate="256KiB", metadata_members=1) as cluster:
        here, there = (cluster.connect(host).cache("model") for host in (0, 1))
        keys, buffers = fresh(40, 512 * KIB)
        there.open("agent").append(keys, buffers)

        for cache in (there, here):
            session = cache.open("agent")
            lengths = [session.prefix_len([*keys[:same], b"other"]) for same in (0, 1, 8, 21, 40)]
            assert lengths == [0, 1, 8, 21, 40]
        assert cluster.connect(0).status()["blocks"] < 21
