"""A load that waits for a shard whose last copy is damaged holds up the version's sound shards on its node.

docs/weights.md: a load may want only some shards, "each usable as soon as it is there".

Steps: a version has two shards. The first rots on both of its holders. An engine on a third host asks for
it, and waits. Another engine there asks only for the second. It gets nothing until the first has given up.
In the control the first shard is as damaged, but nobody waits for it.
"""

# Seconds: 20

import time

import tensorkeel as tk
from scene import BINARY, MIB, NoScene, block, exit_with

SHARDS = {"damaged": block("damaged", 0, 3 * MIB), "sound": block("sound", 0, 20 * MIB)}


def damage(cluster, host):
    """Says whether the host has a copy."""
    paths = list(cluster.data_dir(host).glob(f"weights-1/*/*-{len(SHARDS['damaged'])}"))
    for path in paths:
        with path.open("r+b") as file:
            file.seek(MIB)
            file.write(b"rot" * 100)
    return bool(paths)


def loads(cluster, host, when):
    began = time.monotonic()
    try:
        with cluster.connect(host).weights("model", "1", shards=["sound"], timeout=10) as model:
            assert model.shards["sound"] == SHARDS["sound"], "wrong bytes"
    except tk.Unavailable as error:
        print(f"{when}: {error}")
        return False
    print(f"{when}: loaded in {time.monotonic() - began:.2f} s")
    return True


def is_held_up(has_waiter):
    with tk.LocalCluster(3, "64MiB", metadata_members=1, binary=BINARY) as cluster:
        cluster.connect(0).publish("model", "1", SHARDS)
        (host,) = (host for host in range(3) if not damage(cluster, host))
        if not has_waiter:
            return not loads(cluster, host, "control")
        with cluster.connect(host).weights("model", "1", shards=["damaged"], wait=False):
            time.sleep(1)
            if loads(cluster, host, "while another waits"):
                return False
        if not loads(cluster, host, "once that has given up"):
            raise NoScene("the sound shard cannot be had at all")
        return True


def main():
    if is_held_up(has_waiter=False):
        raise NoScene("the control has failed")
    return int(is_held_up(has_waiter=True))


exit_with(main)
