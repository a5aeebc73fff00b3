"""If four of seven hosts vanish at once, moves of aliases are `Unconfirmed` even after they have expired.

The error names them, and forgetting one ends it. docs/turnover.md has hosts expire without an operator.

Cause: they keep their seats in one jury (crates/catalog/src/seats.rs), since they may only be cut off
together. See journal/bugs/expired-hosts-hold-up-aliases.md.

In the control three die.
"""

# Seconds: 50
# Needs: nothing

import os
import signal
import time

import tensorkeel as tk
from scene import IS_CONTROL, MIB, exit_with, local_cluster, output_of, until
from versions import noise


def main():
    with local_cluster(3, node_args=["--expire-after=6s", "--max-owners=3"]) as cluster:
        client = cluster.connect(0)
        for version in ("v1", "v2"):
            client.publish("model", version, {"shard": noise(version, MIB)})
        dead = [cluster.add_host() for _ in range(4)][IS_CONTROL:]
        cluster.wait_ready()
        client.alias("model", "live", "v1")
        time.sleep(3)
        for host in dead:
            os.kill(cluster.pid(host), signal.SIGSTOP)
        for host in dead:
            cluster.kill(host)
        until(
            "they have expired", lambda: all(f"host-{it}" not in output_of(cluster, "status") for it in dead)
        )
        try:
            client.alias("model", "live", "v2", timeout=10)
        except tk.Unconfirmed as error:
            print(error)
            return 1
    print("the alias has moved")
    return 0


if __name__ == "__main__":
    exit_with(main)
