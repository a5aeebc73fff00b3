"""Once a shard has been lost, a turn misses what earlier turns put while that shard was down.

docs/semantics.md, "A turn that falls back": "Put blocks join the session when a later turn resolves them and
appends."

A shard's owner and a backup are killed, and its sessions put a third block in turns that fall back.
Both hosts restart. The next turns find the two blocks of the recovered lists, and mark the third as shed.
"""

# Seconds: 15

import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import tensorkeel as tk
from scene import BINARY, NAMESPACE, NoScene, exit_with


def keys(name: str) -> list[bytes]:
    return [f"{name}/{index}".encode() for index in range(3)]


def owner_and_backup(cluster: tk.LocalCluster, name: str) -> list[int]:
    command = [BINARY, "--json", "explain", "session", name, "--socket", str(cluster.socket(0))]
    shard = json.loads(subprocess.check_output(command))["shard"]
    group = [int(node.removeprefix("host-")) for node in [shard["owner"], *shard["backups"]]]
    return [host for host in group if host != 0][:2]


def puts_after_falling_back(cache: tk.Cache, name: str) -> bool:
    turn, new = cache.turn(name), keys(name)[2:]
    return turn.fell_back and len(turn.resolve(keys(name)[:2])) == 2 and bool(turn.append(new, new, at=2))


def main() -> int:
    with tk.LocalCluster(hosts=6, memory="64MiB", metadata_members=1) as cluster:
        cache, names = cluster.connect(0).cache(NAMESPACE), [f"agent-{it}" for it in range(200)]
        for name in names:
            cache.open(name).append(keys(name)[:2], keys(name)[:2])
        lost = owner_and_backup(cluster, next(it for it in names if cluster.owner_of(NAMESPACE, it) != 0))
        time.sleep(1)
        for fail in (cluster.pause, cluster.kill):
            for host in lost:
                fail(host)
        time.sleep(2)
        names = [name for name in names if puts_after_falling_back(cache, name)]
        with ThreadPoolExecutor() as pool:
            list(pool.map(cluster.restart, lost))
        time.sleep(5)

        found = [len(cache.turn(name).resolve(keys(name))) for name in names]
        if min(found, default=0) < 2:
            raise NoScene("no turn fell back, or the lists were not recovered")
        print(f"{found.count(3)} of {len(found)} turns found the block that was put")
        return int(min(found) < 3)


if __name__ == "__main__":
    exit_with(main)
