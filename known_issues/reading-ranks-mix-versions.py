"""The ranks of an engine that only reads load two versions of a block in one request, with no fault.

That is vLLM's `kv_consumer`, and a decoder that waits for its prefill. Both ranks make the same calls,
through the adapters' own `Context`, and keep their views. Rank 0 reads the session. Another host stores the
block anew. The node rightly cuts rank 1's read, but the adapter goes on by keys, and finds the new version.

Promise: docs/ranks.md, "One version for all ranks": none other while the first is in any rank's view.

Cause: `Context.stream` in engines/context.py makes a `read` and then a search of no turn. `Agreement::read`
binds positions and `Agreement::search` binds keys, and neither knows of the other. Only turns have rounds.

In the control the ranks write, and so make a turn.
"""

# Seconds: 5
# Needs: nothing

from scene import IS_CONTROL, NAMESPACE, exit_with, local_cluster, require
from tensorkeel.engines.context import Context
from tensorkeel.engines.layer import Layer


def main():
    with local_cluster(3, "16MiB") as cluster:
        layers = [Layer(cluster.socket(0), rank=it, ranks=2, engine="e") for it in (0, 1)]
        ranks = [Context(it, NAMESPACE, 1, "chat", writes=IS_CONTROL) for it in layers]
        there = cluster.connect(1).cache(NAMESPACE)
        there.open("chat").append([b"key"], [b"aa"])
        first = ranks[0].find([b"key"])
        require(len(first) == 1, "rank 0 has missed the prompt")
        there.open("chat").append([b"key"], [b"bb"], at=0, truncate=True)
        second = ranks[1].find([b"key"])
        parts = [bytes(block.data) for block in first + second]
        for layer in layers:
            layer.close()
    print(f"the ranks hold the parts {parts}")
    return int(len(set(parts)) > 1)


if __name__ == "__main__":
    exit_with(main)
