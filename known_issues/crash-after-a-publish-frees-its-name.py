"""After a restore with one host away, a name takes other contents although one of its holders is back.

All hosts and etcd crash just after a publish was acknowledged. etcd is restored from an earlier backup, and
every host but the publisher's starts. CHANGELOG.md allows that: "One may stay away."

Likely cause: `ensure_name_is_known` (crates/node/src/saves/publish.rs) takes both holders to know the name.
The acknowledgement does not wait for the other holder's watermark, which is written about 0.1 s later.

In the control the crash comes three seconds after the publish.
"""

# Seconds: 30
# Needs: nothing

import time

import tensorkeel as tk
from operated_cluster import Cluster
from scene import IS_CONTROL, block, exit_with, require

SIZE = 777


def attempt():
    with Cluster(4) as c:
        file = c.dir / "catalog.backup"
        c[0].connect().publish("other", "1", {"w": b"other"})
        c.on_etcd("metadata", "backup", file)
        c[0].connect().publish("m", "1", {"w": block("w", 1, SIZE)})
        time.sleep(3 if IS_CONTROL else 0)
        for process in [c.etcd, *(node.process for node in c.nodes)]:
            process.kill()
        for node in c.nodes:
            node.process.wait()
        back = [node.name for node in c.nodes[1:] if any(node.dir.glob(f"weights-1/*/*-{SIZE}"))]
        require(back, "no holder comes back")
        c.start_etcd(wipe=True)
        c.on_etcd("metadata", "restore", file, "--initial-hosts=3")
        c.start(nodes=c.nodes[1:])
        try:
            c[1].connect().publish("m", "1", {"w": b"second"}, timeout=5)
        except (tk.Conflict, tk.Unavailable) as error:
            print("refused:", error)
            return False
        with c[2].connect().weights("m", "1") as model:
            print(f"the holders {back} are back, and m@1 is now {bytes(model.shards['w'])!r}")
        return True


def main():
    return int(any(attempt() for _ in range(1 if IS_CONTROL else 4)))


if __name__ == "__main__":
    exit_with(main)
