"""A search by keys misses a session in memory if over 64 hosts have lost later ones with its prompt.

docs/semantics.md: "`resolve(keys)` gives the longest prefix that can be had".

Each of 76 hosts writes a session with one prompt, in bytes of its own. All but the tenth then lose theirs
to newer sessions, in memory and on disk. With `control` the one that stays is the last but one.
"""

# Seconds: 180

import sys
from concurrent.futures import ThreadPoolExecutor

import tensorkeel as tk
from scene import BINARY, NAMESPACE, NoScene, append, block, exit_with, written

HOSTS = 76
KEEPER = HOSTS - 2 if "control" in sys.argv else 9
PROMPT = [f"prompt/{index}".encode() for index in range(4)]
ARGS = ["--cache-stripe=1+0", "--spare-copies=never"]


def main():
    with tk.LocalCluster(
        hosts=HOSTS, memory="8MiB", disk="10MiB", metadata_members=1, binary=BINARY, lease=3, node_args=ARGS
    ) as cluster:
        clients = [cluster.connect(host) for host in range(HOSTS)]
        for client in clients:
            for policy in ("memory", "sessions", "shards"):
                client.switch_policy(policy, False)
        caches = [client.cache(NAMESPACE) for client in clients]
        others = [host for host in range(HOSTS) if host != KEEPER]

        def readable(host):
            with caches[host].read(f"old-{host}") as blocks:
                return len(blocks)

        def write_newer(number):
            host = others[number % len(others)]
            append(caches[host].open(f"newer-{number}"), f"newer-{number}", [0])
            written(cluster, host)

        for host, cache in enumerate(caches):
            cache.open(f"old-{host}").append(PROMPT, [block(f"old-{host}", at, 4096) for at in range(4)])
        for host in range(HOSTS):
            written(cluster, host)
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(write_newer, range(24 * len(others))))
        if (left := [host for host in range(HOSTS) if readable(host)]) != [KEEPER]:
            raise NoScene(f"the sessions of hosts {left} are left")

        found = caches[0].prefix_len(PROMPT)
    print(f"a search found {found} of the {len(PROMPT)} blocks that host-{KEEPER} has in memory")
    return int(found < len(PROMPT))


if __name__ == "__main__":
    exit_with(main)
