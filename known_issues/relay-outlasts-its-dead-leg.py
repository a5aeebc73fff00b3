"""When another host must relay, relayed links stay dead for 10 s although a third host reaches both.

docs/semantics.md: "Two hosts that cannot reach each other talk through a third that reaches both, after
about a third of a second".

Four hosts reach only b, and talk through that. Then they reach only d. At all times one host reaches all
others, yet for many seconds a's reads of c's sessions fail or miss.
Cause: in `links/routes.rs`, `helpers` leaves out d while that has a `via`, and `go_around` does not try the
direct way, so the first search fails. Once a hears b again, through d, `stuck_sweeps` takes b's pulse as
proof that the link through b works, although its own connection to b is dead, and b cannot tell either end.
Only TCP's timeout ends it.
In the control there is only the second cut.
"""

# Seconds: 35
# Needs: root nft ip

import time

import tensorkeel as tk
from keyed import readable
from networked_cluster import Cluster, exit_with
from scene import IS_CONTROL, require

NAMES = [f"agent-{number}" for number in range(200)]


def leave_only(cluster, helper):
    """Cuts every link but those of this host."""
    rest = [host for host in "abcd" if host != helper]
    for host in rest:
        cluster.drop(host, *(f"ip saddr {cluster.ip[other]}" for other in rest if other != host))
    cluster.drop(helper)


def main():
    with Cluster("--initial-hosts=4", "--spare-copies=never") as cluster:
        for host in "abcd":
            cluster.start(host)
        cluster.ready(*"abcd")
        for name in NAMES:
            cluster.store("c", name, 1, 1024)
        unread = iter(NAMES)

        def is_served():
            try:
                return readable(cluster.cache("a"), next(unread), timeout=1) == 1
            except tk.Error:
                return False

        if not IS_CONTROL:
            leave_only(cluster, "b")
        time.sleep(6)
        require(any(is_served() for _ in range(5)), "the first relay does not work")
        leave_only(cluster, "d")
        start, failures = time.monotonic(), []
        while (now := time.monotonic() - start) < 15:
            failures += [] if is_served() else [round(now, 1)]
            time.sleep(0.1)
    print(f"reads on a failed at {failures} s after the cut")
    return int(max(failures, default=0) > 5)


if __name__ == "__main__":
    exit_with(main)
