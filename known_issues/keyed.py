"""Blocks whose bytes follow from their keys, so that any reader can check them."""

import hashlib

import tensorkeel as tk
from scene import MIB


def keys(name, count, first=0):
    return [f"{name}/{index}".encode() for index in range(first, first + count)]


def block(key, size=4096):
    return hashlib.shake_128(key).digest(size)


def blocks(keys, size=MIB):
    return [block(key, size) for key in keys]


def count(view):
    """How many blocks a view has. It checks their bytes, and releases them."""
    with view:
        assert all([b.data] == blocks([b.key], len(b.data)) for b in view), "wrong bytes"
        return len(view)


def store(cache, name, count, size, first=0):
    added = keys(name, count, first)
    cache.open(name).append(added, blocks(added, size))


def readable(cache, name, **options):
    """How many blocks of the session a read gives."""
    try:
        return count(cache.read(name, **options))
    except tk.Miss:
        return 0
