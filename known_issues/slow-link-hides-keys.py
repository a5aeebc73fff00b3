"""Over a slow link, `prefix_len` says that a long put does not exist, each time, although `resolve` gets all
of it.

h0 has put 16,000 small blocks, and its link has 10 Mbit/s. It answers throughout. On another host
`prefix_len`, with a timeout of 60 s, returns a short count (mostly 0) after about a second. A resolve then
takes under 2 s for all of them.

Likely cause: `Manifests::ask` (crates/node/src/store/peer/manifests.rs) allows 500 ms for the whole answer,
however large it is and although its bytes are arriving. A fetch counts only silence.

`--control` leaves the link alone.
"""

# Seconds: 25
# Needs: root ip nsenter tc

import time

from keyed import block
from networked_cluster import Cluster, exit_with, keys
from scene import IS_CONTROL, NoScene


def main():
    hosts, wanted, counts = ["h0", "h1", "h2", "h3"], keys("prompt", 16_000), []
    with Cluster("--initial-hosts=4") as cluster:
        for host in hosts:
            cluster.start(host)
        cluster.ready(*hosts)
        cluster.cache("h0").put(wanted, [block(key, 16) for key in wanted])
        time.sleep(3)
        if not IS_CONTROL:
            cluster.slow("h0", "10mbit")
        for _ in range(3):
            counts.append(cluster.cache("h1").prefix_len(wanted, timeout=60))
            time.sleep(5)
        began = time.monotonic()
        found = len(cluster.cache("h1").resolve(wanted, timeout=60))
        print(f"prefix_len said {counts}. The resolve gave {found} in {time.monotonic() - began:.1f} s")
        if found < len(wanted):
            raise NoScene("the resolve missed too")
        return int(min(counts) < found)


if __name__ == "__main__":
    exit_with(main)
