"""The fragments of a host that owns no shard are never made again when it dies.

docs/disks.md: "Lost fragments are made again once their host ... has been silent for a sixth of that (5 s)".
docs/policies.md: "No turn and no failover waits for [a policy]. A bad policy costs only time."

The `shards` policy is off. In one case host-5 joins later, and so gets no shard. In the other an operator's
policy has moved its shards away. In the control it has its shards. Sessions are written to the drives, host-5
is killed, and 15 s pass, which is fifteen times the wait at this `repair_after`. Then a second host is
killed, and all sessions are read.
"""

# Seconds: 55

import os
import time

import tensorkeel as tk
from scene import BINARY, NAMESPACE, NoScene, exit_with, within


def fragments(cluster, hosts):
    return sum(cluster.connect(host).status()["disk"]["fragments"] for host in hosts)


def run(case):
    options = {
        "memory": "64MiB",
        "disk": "128MiB",
        "metadata_members": 1,
        "binary": BINARY,
        "node_args": ["--repair-after=6s"],
    }
    with tk.LocalCluster(hosts=5 if case == "joined later" else 6, **options) as cluster:
        client = cluster.connect(0)
        client.switch_policy("shards", False)
        if case == "joined later":
            cluster.add_host()
            cluster.wait_ready()
        if case == "moved away":

            def shards():
                return [it for node in client.observe().nodes if node.name == "host-5" for it in node.shards]

            within(shards, 10)
            client.propose(
                "reserve", [tk.policy.move_shard(it, "host-0", "host-5 is reserved") for it in shards()]
            )
            time.sleep(6)
        if (cluster.connect(5).status()["owned_shards"] > 0) != (case == "control"):
            raise NoScene("host-5 has the wrong shards")
        names = [f"agent-{number}" for number in range(24)]
        for number, name in enumerate(names):
            cluster.connect(number % 6).cache(NAMESPACE).open(name).append(
                [name.encode()], [os.urandom(1 << 20)]
            )
        if not within(lambda: fragments(cluster, range(6)) == 4 * len(names), 15):
            raise NoScene("the sessions were not written")
        cluster.kill(5)
        within(lambda: fragments(cluster, range(5)) == 4 * len(names), 15)
        left, missed = fragments(cluster, range(5)), 0
        cluster.kill(4)
        time.sleep(1)
        for name in names:
            with client.cache(NAMESPACE).read(name) as blocks:
                missed += blocks.missed
        print(
            f"  {case}: {left} of {4 * len(names)} fragments after the wait; {missed} sessions missed after "
            f"the next death"
        )
        return 4 * len(names) - left, missed


def main():
    if run("control") != (0, 0):
        raise NoScene("the control lost something")
    seen = {case: run(case) for case in ["joined later", "moved away"]}
    print(f"(fragments not made again, sessions missed): {seen}; none in the control")
    return 1 if any(any(it) for it in seen.values()) else 0


if __name__ == "__main__":
    exit_with(main)
