"""In the manual's training loop, a node takes over six times the stated memory outside its arena.

The model has 2,000 shards and only 32 MB. A limit on the node's memory that follows the manual would kill it.

docs/sizing.md: memory outside the arena is 50 MB, or 300 MB with disks. These nodes have none.

Likely cause: `placement_groups_of` (crates/node/src/saves/publish.rs), `Saves::verdicts` and `Evidence::new`
each copy all the chains of all versions, at every publish and prune. The repairer and the disk's index keep
them too.

The control names no base.
"""

# Seconds: 100
# Needs: nothing

import re
from pathlib import Path

from operated_cluster import Cluster
from scene import IS_CONTROL, KIB, exit_with
from versions import changed, noise


def megabytes(node):
    """The arena is shared memory, and is not counted here."""
    status = Path(f"/proc/{node.process.pid}/status").read_text()
    return int(re.search(r"RssAnon:\s*(\d+)", status)[1]) * KIB // 10**6


def main():
    with Cluster(3, memory="128MiB") as c:
        trainer, most = c[0].connect(timeout=120), 0
        shards = [noise(i, 16 * KIB) for i in range(2000)]
        for step in range(18):
            shards = [changed(data, step * 100_003 + i) for i, data in enumerate(shards)]
            base = None if IS_CONTROL or step == 0 else str(step - 1)
            trainer.publish("m", str(step), {f"w{i}": data for i, data in enumerate(shards)}, base=base)
            trainer.prune("m", keep_last=10)
            most = max(most, *map(megabytes, c.nodes))
            if most > 300:
                break
        print(f"by step {step} a node had {most} MB outside its arena")
        return int(most > 300)


if __name__ == "__main__":
    exit_with(main)
