"""Forks that have appended nothing are freed although all their blocks are in memory.

docs/semantics.md of 0.1.0: "tensorkeel itself frees a session in only two cases": its lifetime has run out,
or no byte is left. That release kept such forks.

A long prompt is forked until the forks take four fifths of one shard. Then a later session is evicted,
while the prompt stays in use.
Cause: `Collector::own` takes such forks for empty while they crowd their shard. The control has half as many.
"""

# Seconds: 240
# Needs: nothing

import itertools
import json
import time

from keyed import keys, readable, store
from scene import IS_CONTROL, MIB, NAMESPACE, exit_with, local_cluster, output_of, push_out, require, within

SHARD_ENTRIES, CHUNKS = 4_194_304, 16_384
FORKS = SHARD_ENTRIES // CHUNKS * (2 if IS_CONTROL else 4) // 5


def main():
    with local_cluster(1, "32MiB", node_args=["--forget-lost-after=2s"]) as cluster:
        cache = cluster.connect(0).cache(NAMESPACE)

        def shard(name):
            answer = output_of(cluster, "explain", "session", name, "-n", NAMESPACE, "--json")
            return json.loads(answer)["shard"]["shard"]

        crowded = shard("fork-0")
        names = (name for name in map("fork-{}".format, itertools.count()) if shard(name) == crowded)
        later, *forks = itertools.islice(names, FORKS + 1)
        prompt = cache.open("prompt")
        for key in keys("prompt", CHUNKS):
            prompt.append([key], [b"x"])
        cache.pin("prompt")
        for name in forks:
            cache.fork("prompt", name)
        time.sleep(2)
        store(cache, later, 1, MIB)
        push_out(cluster, 0, 40)
        require(readable(cache, later) == 0, "the later session was not evicted")

        def left():
            prompt.resolve().release()
            return len(set(forks) & {it["session"]["name"] for it in cache.sessions()})

        within(lambda: time.sleep(1) or left() < FORKS, 260)
        kept, blocks = left(), len(cache.read("prompt"))
        require(blocks == CHUNKS, "the prompt has lost blocks")
    print(f"{FORKS - kept} of {FORKS} forks were freed, with all {blocks} blocks in memory")
    return int(kept < FORKS)


if __name__ == "__main__":
    exit_with(main)
