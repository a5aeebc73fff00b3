"""A bit flips in a node's memory."""

import os
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import tensorkeel as tk
from support import KIB, MIB, fresh, holds, until


def flip_a_bit_of(block: bytes, cluster: tk.LocalCluster, host: int = 0, at: int = 0) -> None:
    descriptors = Path(f"/proc/{cluster.pid(host)}/fd")
    path = next(it for it in descriptors.iterdir() if "tensorkeel-arena" in os.path.realpath(it))
    with path.open("r+b", buffering=0) as arena:
        offset = os.pread(arena.fileno(), 16 * MIB, 0).index(block)
        os.pwrite(arena.fileno(), bytes([block[at] ^ 1]), offset + at)


@pytest.mark.parametrize("size", [4 * KIB, MIB])
def test_sound_bytes_that_are_stored_again_replace_a_rotten_copy(
    lone_node: tk.LocalCluster, size: int
) -> None:
    client, contents = lone_node.connect(), fresh(1, size)
    old, new = client.cache("model").open("old"), client.cache("model").open("new")
    old.append(*contents)
    flip_a_bit_of(contents.buffers[0], lone_node)

    new.append(*contents)

    assert holds(new.resolve(), contents)
    assert holds(old.resolve(), contents)
    assert client.status()["damaged_chunks"] == 1


def test_what_verify_has_found_rotten_is_served_no_more(lone_node: tk.LocalCluster) -> None:
    client, contents = lone_node.connect(), fresh(1)
    cache = client.cache("model")
    cache.put(*contents)
    flip_a_bit_of(contents.buffers[0], lone_node)

    with pytest.raises(tk.Miss):
        cache.resolve(contents.keys, verify=True)

    until(lambda: len(cache.resolve(contents.keys)) == 0)


@pytest.mark.parametrize("size", [4 * KIB, MIB])
def test_a_turn_gives_rotten_bytes_no_new_version(lone_node: tk.LocalCluster, size: int) -> None:
    cache, prompt, own = lone_node.connect().cache("model"), fresh(1, size), fresh(1)
    cache.put(*prompt)
    flip_a_bit_of(prompt.buffers[0], lone_node)
    turn = cache.turn("agent")
    assert len(turn.resolve((prompt + own).keys, verify=False)) == 1

    with pytest.raises(tk.Miss):
        turn.append(*own, at=1)

    assert len(turn.resolve((prompt + own).keys)) == 0
    turn.append(*(prompt + own), at=0)
    assert holds(cache.read("agent", verify=True), prompt + own)


READS: dict[str, Callable[[tk.Cache, list[bytes]], Iterable[tk.Blocks]]] = {
    "session": lambda cache, _: [cache.open("agent").resolve()],
    "session's stream": lambda cache, _: cache.open("agent").stream().batches(),
    "read": lambda cache, _: [cache.read("agent")],
    "keys": lambda cache, keys: [cache.resolve(keys)],
    "keys' stream": lambda cache, keys: cache.stream(keys).batches(),
    "turn": lambda cache, keys: [cache.turn("agent").resolve(keys)],
    "turn's stream": lambda cache, keys: cache.turn("agent").stream(keys).batches(),
}


@pytest.mark.parametrize("size", [4 * KIB, MIB])
@pytest.mark.parametrize("read", READS)
def test_a_block_that_has_rotted_is_missed(lone_node: tk.LocalCluster, read: str, size: int) -> None:
    client, sound, rotten, later = lone_node.connect(), fresh(1, size), fresh(1, size), fresh(1, size)
    cache = client.cache("model")
    for contents in sound, rotten, later:
        cache.open("agent").append(*contents)
    flip_a_bit_of(rotten.buffers[0], lone_node)

    batches = list(READS[read](cache, (sound + rotten + later).keys))

    assert [bytes(block.data) for batch in batches for block in batch] == sound.buffers
    assert (batches[-1].missed, client.status()["damaged_chunks"]) == (2, 1)
    cache.turn("agent").append(*(rotten + later), at=1)
    assert holds(cache.read("agent"), sound + rotten + later)


@pytest.mark.parametrize("size", [4 * KIB, MIB])
@pytest.mark.parametrize("read", READS)
def test_only_what_is_loaded_is_checked(lone_node: tk.LocalCluster, read: str, size: int) -> None:
    client, sound, rotten, later = lone_node.connect(), fresh(2, size), fresh(1, size), fresh(1, size)
    cache = client.cache("model").checked_on_load()
    for contents in sound, rotten, later:
        cache.open("agent").append(*contents)
    flip_a_bit_of(rotten.buffers[0], lone_node)

    blocks = [block for batch in READS[read](cache, (sound + rotten + later).keys) for block in batch]

    assert [block.nbytes for block in blocks] == [size] * 4
    assert [bytes(it.data) for it in tk.checked([blocks[3], blocks[1]])] == [*later.buffers, sound.buffers[1]]
    assert (bytes(blocks[0].data), client.status()["damaged_chunks"]) == (sound.buffers[0], 0)
    assert [bytes(block.data) for block in tk.checked(blocks)] == sound.buffers
    until(lambda: client.status()["damaged_chunks"] == 1)
    with pytest.raises(tk.Miss):
        bytes(blocks[2].data)
    with pytest.raises(tk.Miss):
        blocks[2].__dlpack__()


@pytest.mark.parametrize("ranks", [1, 3, 8])
def test_one_of_the_ranks_that_share_a_check_finds_the_damage(lone_node: tk.LocalCluster, ranks: int) -> None:
    cache, contents = lone_node.connect().cache("model").checked_on_load(), fresh(16)
    cache.put(*contents)
    blocks = cache.resolve(contents.keys)
    flip_a_bit_of(contents.buffers[11], lone_node)

    whole = [len(tk.checked(blocks, (rank, ranks))) == 16 for rank in range(ranks)]
    singly = [all(tk.checked([it], (rank, ranks)) for it in blocks) for rank in range(ranks)]

    assert whole == singly
    assert whole.count(False) == 1
    with pytest.raises(ValueError, match="no share"):
        tk.checked(blocks, (ranks, ranks))


def test_places_tell_a_rotten_copy_from_its_replacement(lone_node: tk.LocalCluster) -> None:
    caches, contents = [lone_node.connect().cache("model").checked_on_load() for _ in range(2)], fresh(4)
    caches[0].open("old").append(*contents)
    early, alike = (cache.read("old") for cache in caches)
    flip_a_bit_of(contents.buffers[0], lone_node)
    caches[1].open("new").append(*contents)

    assert tk.places(early) == (tk.places(alike[:1]) + tk.places(alike[1:])) % 2**64
    assert tk.places(early) != tk.places(caches[1].read("old"))


@pytest.fixture
def two_hosts() -> Iterator[tk.LocalCluster]:
    with tk.LocalCluster(2, "16MiB", metadata_members=1, node_args=["--spare-copies=never"]) as cluster:
        yield cluster


@pytest.mark.parametrize(("ranks", "size", "rotten"), [(8, 64 * KIB, 7), (8, 7001, 3), (3, 100_003, 0)])
@pytest.mark.parametrize("where", ["at home", "at the source", "after a fetch"])
def test_a_rank_checks_its_own_part(
    two_hosts: tk.LocalCluster, where: str, ranks: int, size: int, rotten: int
) -> None:
    keys, parts, host = fresh(2).keys, [fresh(2, size).buffers for _ in range(ranks)], int(where != "at home")
    name = tk.draw_engine_name()

    def cache(host: int, rank: int) -> tk.Cache:
        return two_hosts.connect(host).cache("model", rank=rank, ranks=ranks, engine=name).checked_on_load()

    with ThreadPoolExecutor(ranks) as pool:
        versions, *_ = pool.map(lambda rank: cache(0, rank).put(keys, parts[rank]), range(ranks))
    if where == "after a fetch":
        assert len(cache(1, 0).resolve(keys, versions=versions)) == 2
    flip_a_bit_of(parts[rotten][1], two_hosts, int(where == "after a fetch"), size // 2)

    pinned = [cache(host, rank).resolve(keys, versions=versions) for rank in range(ranks)]
    loaded = [[bytes(block.data) for block in tk.checked(blocks)] for blocks in pinned]

    assert loaded == [
        [] if where == "at the source" or rank == rotten else own for rank, own in enumerate(parts)
    ]


@pytest.mark.parametrize("size", [4 * KIB, MIB])
@pytest.mark.parametrize("read", ["read", "keys", "keys' stream"])
def test_what_the_node_has_checked_is_trusted_only_in_that_call(
    two_hosts: tk.LocalCluster, read: str, size: int
) -> None:
    cache, contents = two_hosts.connect(0).cache("model").checked_on_load(), fresh(1, size)
    two_hosts.connect(1).cache("model").open("agent").append(*contents)
    until(lambda: cache.prefix_len(contents.keys) == 1)

    fetched, local = ([it for batch in READS[read](cache, contents.keys) for it in batch] for _ in range(2))
    flip_a_bit_of(contents.buffers[0], two_hosts)

    assert len(fetched) == len(local) == 1
    assert [len(tk.checked(blocks)) for blocks in (fetched, local)] == [1, 0]


def test_a_late_rank_checks_what_the_first_has_fetched_and_released(two_hosts: tk.LocalCluster) -> None:
    contents, client, name = fresh(1, 64 * KIB), two_hosts.connect(0), tk.draw_engine_name()
    two_hosts.connect(1).cache("model").open("agent").append(*contents)
    first, late = (
        client.cache("model", rank=rank, ranks=2, engine=name, any_ranks=True).for_request(1)
        for rank in range(2)
    )
    with first.read("agent") as blocks:
        assert len(blocks) == 1
    until(lambda: client.status()["pins"] == 0)
    flip_a_bit_of(contents.buffers[0], two_hosts, at=48 * KIB)

    blocks = late.read("agent")

    assert (len(blocks), blocks.missed) == (0, 1)


def test_rot_that_a_turn_adopts_unread_is_found_when_it_is_loaded(lone_node: tk.LocalCluster) -> None:
    cache, prompt, own = lone_node.connect().cache("model").checked_on_load(), fresh(1), fresh(1)
    versions = cache.put(*prompt)
    flip_a_bit_of(prompt.buffers[0], lone_node)
    turn = cache.turn("agent")
    assert len(turn.resolve((prompt + own).keys)) == 1

    turn.append(*own, at=1)

    blocks = cache.read("agent")
    assert (blocks[0].version, tk.checked(blocks)) == (versions[0], [])


@pytest.mark.parametrize("size", [4 * KIB, 3 * MIB])
def test_weights_that_have_rotted_are_mended_before_they_are_given(size: int) -> None:
    with tk.LocalCluster(hosts=2, memory="16MiB", metadata_members=1) as cluster:
        client, shard = cluster.connect(0), os.urandom(size)
        cluster.connect(1).publish("model", "1", {"shard": shard})
        with client.weights("model", "1"):
            flip_a_bit_of(shard[-KIB:], cluster)
            assert client.weights("model", "1").shards["shard"] == shard
        assert client.status()["damaged_chunks"] == 1


def test_ranks_that_open_weights_together_share_one_check(two_hosts: tk.LocalCluster) -> None:
    client, shard = two_hosts.connect(0), os.urandom(5 * MIB)
    two_hosts.connect(1).publish("model", "1", {"shard": shard})
    with client.weights("model", "1"):
        first, second = (client.weights("model", "1", wait=False) for _ in range(2))
        assert first.shards["shard"] == shard
        flip_a_bit_of(shard[-KIB:], two_hosts)

        assert len(second.shards["shard"]) == len(shard)
        assert client.status()["damaged_chunks"] == 0
        assert client.weights("model", "1").shards["shard"] == shard
        assert client.status()["damaged_chunks"] == 1
