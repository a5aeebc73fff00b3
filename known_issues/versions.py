"""Versions of weights, and where they are saved."""

import json
import random

from scene import (
    NoScene,
    command,
)


def noise(seed, size):
    return random.Random(seed).randbytes(size)


def changed(data, step, every=4096):
    """`data` after a step of training that changes one byte in `every`."""
    data = bytearray(data)
    data[step % every :: every] = noise(step, len(data[step % every :: every]))
    return bytes(data)


def listed(cluster, via, model, version):
    """The version's line in `tensorkeel models`."""
    done = command(cluster, via, "--json", "models", "list", f"{model}@{version}")
    if done.returncode:
        raise NoScene(done.stderr or done.stdout)
    return (json.loads(done.stdout)["versions"] or [None])[0]


def holders(cluster, via, model, version):
    return [int(name.removeprefix("host-")) for name in listed(cluster, via, model, version)["holders"]]
