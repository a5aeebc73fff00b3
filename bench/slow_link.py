#!/usr/bin/env python3
"""Cap one of five hosts at 10 Mbit/s each way, and print the waits of turns on the other four.

It runs in a network namespace of its own, and needs root, nft, tc and setpriv. Half of the agents move a
session between the healthy hosts. The others put blocks on one of those and resolve them on the next.
Further agents, whose waits are not printed, come to the slow host too, and so fill its link.
"""

import argparse
import itertools
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import tensorkeel as tk

AGENTS, ALL_AGENTS, BLOCKS, BLOCK_BYTES = 8, 12, 16, 16 << 10
TURNS_A_SESSION, PAUSE_SECONDS = 8, 0.1
CALM_SECONDS, SLOW_SECONDS, WINDOW_SECONDS = 20, 40, 10
# The slow node runs in this group, by which the firewall knows its sockets.
GROUP = 54320
SORTING = f"""table ip slow {{ chain out {{ type filter hook output priority 0;
meta skgid {GROUP} ct mark set 1 meta priority set 1:1 return
ct mark 1 meta priority set 1:2
}}; }}"""


def agent(cluster: tk.LocalCluster, number: int, onset: float) -> list[tuple[float, float, bool]]:
    """For each turn: when it began, how long it took, and whether it failed or missed a block."""
    hosts = range(1, 5) if number < AGENTS else range(4)
    caches, turns = [cluster.connect(host).cache("slow-link") for host in hosts], []
    for turn in itertools.takewhile(lambda _: time.monotonic() < onset + SLOW_SECONDS, itertools.count()):
        here, there, name = caches[turn % 4], caches[(turn + 1) % 4], f"{number}-{turn // TURNS_A_SESSION}"
        keys = [f"{number}/{turn}/{block}".encode() for block in range(BLOCKS)]
        blocks, began = [key.ljust(BLOCK_BYTES) for key in keys], time.monotonic()
        try:
            if number % 2:
                here.put(keys, blocks)
            else:
                here.open(name).append(keys, blocks)
            with there.resolve(keys) if number % 2 else there.read(name) as found:
                assert all(block.data == block.key.ljust(BLOCK_BYTES) for block in found), "wrong bytes"
                is_bad = [block.key for block in found][-BLOCKS:] != keys
        except tk.Error:
            is_bad = True
        turns.append((began - onset, time.monotonic() - began, is_bad))
        time.sleep(PAUSE_SECONDS)
    return turns


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default=Path(__file__).parent.parent / "target/release/tensorkeel")
    parser.add_argument("--disk", help="gives each host a cache disk of this size, such as 1GiB")
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    args = parser.parse_args()
    if not args.inside:
        sys.exit(subprocess.run(["unshare", "--net", sys.executable, *sys.argv, "--inside"]).returncode)
    subprocess.run(["ip", "link", "set", "lo", "up", "mtu", "9000"], check=True)
    subprocess.run(["nft", "-f", "-"], input=SORTING, text=True, check=True)
    with tempfile.TemporaryDirectory() as folder:
        node, run = Path(folder, "node"), f'"{Path(args.binary).resolve()}" "$@"'
        slow = f'[ "$3" = host-0 ] && exec setpriv --regid {GROUP} --keep-groups {run}'
        node.write_text(f"#!/bin/sh\n{slow}\nexec {run}\n")
        node.chmod(0o755)
        with (
            tk.LocalCluster(5, "512MiB", disk=args.disk, binary=node) as cluster,
            ThreadPoolExecutor(ALL_AGENTS) as pool,
        ):
            onset = time.monotonic() + CALM_SECONDS
            agents = [pool.submit(agent, cluster, number, onset) for number in range(ALL_AGENTS)]
            time.sleep(CALM_SECONDS)
            caps = "".join(f"class add dev lo parent 1: classid 1:{way} htb rate 10mbit\n" for way in (1, 2))
            subprocess.run(
                ["tc", "-b", "-"], input=f"qdisc add dev lo root handle 1: htb\n{caps}", text=True, check=True
            )
            turns = [turn for it in agents[:AGENTS] for turn in it.result()]
            subprocess.run(["tc", "-s", "class", "show", "dev", "lo"], check=True)
    print("second turns bad median_ms p99_ms max_ms")
    for start in range(-CALM_SECONDS, SLOW_SECONDS, WINDOW_SECONDS):
        window = sorted((took, is_bad) for at, took, is_bad in turns if 0 <= at - start < WINDOW_SECONDS)
        waits = (round(1e3 * window[int(share * (len(window) - 1))][0], 1) for share in (0.5, 0.99, 1))
        print(start, len(window), sum(is_bad for _, is_bad in window), *(waits if window else ()))


if __name__ == "__main__":
    main()
