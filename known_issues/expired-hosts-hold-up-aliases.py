"""After four of seven hosts have expired, every move of an alias is `Unconfirmed` until they are forgotten.

`tensorkeel status` shows three healthy members and nobody else. The error names the hosts to forget.
docs/turnover.md has hosts expire without an operator.

Cause: `Catalog::read_seats` (crates/catalog/src/seats.rs) keeps an expired node's seat, and
`Juror::announce_move` waits.

In the control three die.
"""

# Seconds: 50
# Needs: nothing

import time

import tensorkeel as tk
from scene import IS_CONTROL, MIB, exit_with, local_cluster, output_of, until
from versions import noise


def main():
    with local_cluster(3, node_args=["--expire-after=6s", "--repair-after=2s"]) as cluster:
        client = cluster.connect(0)
        for version in ("v1", "v2"):
            client.publish("model", version, {"shard": noise(version, MIB)})
        dead = [cluster.add_host() for _ in range(4)][IS_CONTROL:]
        cluster.wait_ready()
        client.alias("model", "live", "v1")
        time.sleep(3)
        for host in dead:
            cluster.kill(host)
            time.sleep(2)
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
