"""Blocks by their keys alone."""

import ctypes
import pickle
from itertools import product

import pytest
import tensorkeel as tk
from support import fresh

KEYS = [b"first", b"second", b"third"]


def test_the_first_version_wins_and_is_found_from_another_host(cache: tk.Cache, remote: tk.Cache) -> None:
    versions = cache.put(KEYS[:2], [b"one", b"two"])

    assert remote.put(KEYS[:2], [b"other", b"another"]) == versions
    assert cache.put(KEYS[1:2], [b"other"]) == versions[1:]
    assert remote.prefix_len(KEYS) == 2
    with remote.resolve(KEYS, verify=True) as blocks:
        assert [(block.version, bytes(block.data)) for block in blocks] == [
            (versions[0], b"one"),
            (versions[1], b"two"),
        ]
        assert blocks.missed == 1
        assert remote.put(KEYS[1:2], [b"other"]) == versions[1:]


def test_a_put_may_name_the_key_that_it_follows(cache: tk.Cache, remote: tk.Cache) -> None:
    versions = cache.put(KEYS[:1], [b"one"]) + cache.put(KEYS[1:], [b"two", b"three"], after=KEYS[0])

    with remote.resolve(KEYS) as blocks:
        assert [block.version for block in blocks] == versions
    with pytest.raises(ValueError, match="key"):
        cache.put(KEYS[1:], [b"two", b"three"], after=b"")


def test_another_version_is_a_miss(cache: tk.Cache) -> None:
    versions = cache.put(KEYS, [b"one", b"two", b"three"])

    with cache.resolve(KEYS, [versions[0], versions[0], versions[2]]) as blocks:
        assert (len(blocks), blocks.missed) == (1, 2)
    with pytest.raises(ValueError, match="2 versions for 3 keys"):
        cache.resolve(KEYS, versions[:2])


def test_buffers_without_strides_or_dimensions_are_stored(cache: tk.Cache) -> None:
    array = (ctypes.c_ubyte * 16)(*range(16))
    buffers = [array, ctypes.create_string_buffer(b"abc"), ctypes.c_int(7), memoryview(b"abcd").cast("i", [])]
    keys = fresh(len(buffers)).keys

    cache.put(keys, buffers)

    assert [bytes(block.data) for block in cache.resolve(keys)] == [bytes(it) for it in buffers]  # type: ignore[call-overload]


def test_a_call_takes_262144_keys_or_16_mib_of_them(lone_node: tk.LocalCluster) -> None:
    cache = lone_node.connect(0).cache("model")
    keys = [number.to_bytes(32, "little") for number in range(262_144)]
    versions = cache.put(keys[:2], [b"x", b"y"])
    assert len(cache.resolve(keys, versions * (len(keys) // 2))) == 2

    long = [bytes(256)] * 65_537
    with pytest.raises(ValueError, match="bytes of keys"):
        cache.resolve(long)
    with pytest.raises(ValueError, match="bytes of keys"):
        cache.put(long, long)


def test_packed_keys_behave_as_their_list_does() -> None:
    listed = [bytes([size]) * size for size in (1, 32, 255, 32, 7)]
    keys = pickle.loads(pickle.dumps(tk.Keys(listed[:2]) + listed[2:]))
    assert keys == tk.Keys(iter(listed)) != tk.Keys()
    assert [keys[at] for at in range(-5, 5)] == 2 * listed
    assert (keys.index(listed[2]), keys.count(listed[1]), listed[4] in keys) == (2, 2, True)
    for start, stop, step in product((None, -9, -2, 0, 3, 9), (None, -1, 2, 9), (None, 2, -1)):
        assert list(keys[start:stop:step]) == listed[start:stop:step]
    for at in (-6, 5):
        with pytest.raises(IndexError):
            keys[at]
    with pytest.raises(ValueError, match="1 to 256"):
        tk.Keys([b""])
