"""A policy can split shards without bound. They never merge, so every later failover is slow for the rest of
the cluster's life.

docs/policies.md: "A bad policy costs only time", "no failover waits for one". docs/runbook.md: "A dead host's
shards are taken over within a second."

A policy splits the largest shards for three rounds, and is turned off. Once the cluster is at rest, the host
with the most shards is killed, and the time is taken until every session can be asked for again. The control
has no such policy.
"""

# Seconds: 25

import time

import tensorkeel as tk
from scene import BINARY, NAMESPACE, NoScene, exit_with, within


def run(rounds):
    with tk.LocalCluster(hosts=4, memory="64MiB", metadata_members=1, binary=BINARY) as cluster:
        client, names = cluster.connect(0), [f"agent-{number}" for number in range(400)]
        for name in names:
            client.cache(NAMESPACE).open(name)
        within(lambda: len(client.observe().nodes) == 4, 10)
        for _ in range(rounds):
            shards = sorted(
                (it for node in client.observe().nodes for it in node.shards),
                key=lambda it: it.shard - it.last,
            )
            client.propose("splitter", [tk.policy.split_shard(it, 16, "it is large") for it in shards[:256]])
            time.sleep(1.1)
        client.switch_policy("splitter", False)
        cluster.wait_ready()
        owned = [cluster.connect(host).status()["owned_shards"] for host in range(4)]
        victim = owned.index(max(owned))
        cache, left = cluster.connect((victim + 1) % 4).cache(NAMESPACE), set(names)
        cluster.kill(victim)
        start = time.monotonic()
        while left and time.monotonic() - start < 60:
            name = left.pop()
            try:
                cache.home(name, timeout=1)
            except tk.Unavailable:
                left.add(name)
            except tk.Miss:
                pass
        took = time.monotonic() - start
        print(
            f"  shards by host: {owned}; sessions were unavailable for {took:.1f} s after host-{victim} died"
        )
        return sum(owned), took


def main():
    (few, quick), (many, slow) = run(0), run(3)
    if quick > 1:
        raise NoScene("the control was slow")
    print(
        f"a failover took {slow:.1f} s with the {many} shards that three rounds left, and {quick:.1f} s "
        f"with {few}"
    )
    return 1 if slow > 2 else 0


if __name__ == "__main__":
    exit_with(main)
