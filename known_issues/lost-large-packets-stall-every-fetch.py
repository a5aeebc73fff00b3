"""If one path between two hosts loses large packets, fetches wait out their timeouts for ever, although the
blocks are on the drives.

Four hosts with drives. The path from h0 to h1 drops packets of over 1,400 bytes, as a wrong MTU on a switch
does. A session is in h0's memory, and on the drives, from which h1 could read it without h0. Third hosts
reach both. Each read on h1 waits for its whole timeout and raises `Unavailable`: no relay, no read from the
drives, no miss, no degraded mark. With `--rail` only h1's SECOND network card loses them, and the first is
sound. A fetch that takes that rail hangs likewise.

Likely cause: a transfer has no limit on time without progress. Each `Pong` on the control link calls
`Plan::heard` (crates/node/src/store/peer/mod.rs), so the source is never a suspect, and the chunk is neither
`Late` nor recalled. Relays and `Rails::rest` (crates/transport/src/streams/mod.rs) go only by the connect and
the greeting, which are small.

`--control` drops all packets on that path, which is got around.
"""

# Seconds: 55
# Needs: root ip nsenter nft mkfs.ext4

import sys
import time

import tensorkeel as tk
from networked_cluster import Cluster, exit_with, sh
from scene import IS_CONTROL, MIB, NoScene

RAIL = "--rail" in sys.argv


def main():
    hosts, names, failed = ["h0", "h1", "h2", "h3"], ["s0", "s1", "s2"], 0
    with Cluster("--initial-hosts=4", "--cache-disk=200MiB") as cluster:
        for number, host in enumerate(hosts, 1):
            sh(*cluster.inside(host), "ip", "addr", "add", f"10.79.0.{number}/24", "dev", "eth0")
            cluster.drive(host)
            cluster.start(host, *[f"--rails=10.79.0.{number}:7420"] * RAIL)
        cluster.ready(*hosts)
        for name in ["first", *names]:
            cluster.store("h0", name, 6, MIB)
        time.sleep(5)
        if cluster.found("h1", "first") != 6 or any(
            cluster.client("h0").status()["disk"][it] for it in ("queued_bytes", "unwritten_bytes")
        ):
            raise NoScene("the sessions were not stored")
        path = "ip daddr 10.79.0.2" if RAIL else f"ip saddr {cluster.ip['h0']}"
        cluster.drop("h1", path if IS_CONTROL else f"{path} meta length > 1400")
        time.sleep(3)
        for name in names:
            began = time.monotonic()
            try:
                outcome = len(cluster.cache("h1").read(name, timeout=15))
            except tk.Unavailable as error:
                outcome, failed = repr(error), failed + 1
            print(f"after {time.monotonic() - began:.1f} s: {outcome}")
        print("degraded:", [name for name, it in cluster.members("h2").items() if it["degraded"]])
        return int(failed > 0)


if __name__ == "__main__":
    exit_with(main)
