"""A bit flips in a node's memory."""

import os
from pathlib import Path

import pytest
import tensorkeel as tk
from support import KIB, MIB, fresh, holds, until


def flip_a_bit_of(block: bytes, cluster: tk.LocalCluster) -> None:
    descriptors = Path(f"/proc/{cluster.pid(0)}/fd")
    path = next(it for it in descriptors.iterdir() if "tensorkeel-arena" in os.path.realpath(it))
    with path.open("r+b", buffering=0) as arena:
        offset = os.pread(arena.fileno(), 16 * MIB, 0).index(block)
        os.pwrite(arena.fileno(), bytes([block[0] ^ 1]), offset)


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
    assert len(turn.resolve((prompt + own).keys)) == 1

    with pytest.raises(tk.Miss):
        turn.append(*own, at=1)

    assert len(turn.resolve((prompt + own).keys)) == 0
    turn.append(*(prompt + own), at=0)
    assert holds(cache.read("agent", verify=True), prompt + own)
