"""Blocks that are cut off inside a chunk stay on the drives if their home ends before it has room.

docs/disks.md: after "a free, a truncate, ..." "the blocks are discarded or overwritten, beginning within two
minutes". docs/semantics.md: "A running node that can reach the directory begins to discard or overwrite freed
blocks within two minutes."

Three sessions each get one turn of 2 public and 14 private blocks, and reach the disks.
  control    is truncated to its public blocks. Views then pin all of the host's memory.
  truncated  is cut back likewise.
  forked     has its public blocks forked into a child, and is then freed.
The host is killed and restarted, and nobody opens the sessions. The cache's files
are searched for the private blocks, for 130 s.
"""

# Seconds: 150

import contextlib
import os
import sys
import time

import tensorkeel as tk

NS, SIZE, NAMES = "m@1/bf16/tp0", 16384, ("control", "truncated", "forked")


def main():
    with tk.LocalCluster(hosts=4, memory="4MiB", disk="16MiB", metadata_members=1) as cluster:
        cache = cluster.connect(0).cache(NS)
        data = {name: [os.urandom(SIZE) for _ in range(16)] for name in NAMES}
        sessions = {name: cache.open(name) for name in NAMES}
        for name in NAMES:
            sessions[name].append([f"{name}-{i}".encode() for i in range(16)], data[name])

        def on_disk():
            files = [
                path
                for host in range(4)
                for path in (cluster.data_dir(host) / "cache").rglob("*")
                if path.is_file()
            ]
            contents = [path.read_bytes() for path in files]

            def has(block):
                return any(block[at : at + 32] in file for at in (100, 9000) for file in contents)

            return {name: sum(map(has, data[name][2:])) for name in NAMES}

        time.sleep(3)
        if min((before := on_disk()).values()) < 14:
            print(f"could not set the scene: not all was written: {before}")
            return 2
        sessions["control"].truncate(2)
        views = [session.resolve() for session in sessions.values()]
        with contextlib.suppress(tk.Full):
            for number in range(1000):
                filler = cache.open(f"filler-{number}")
                filler.append([f"filler-{number}".encode()], [os.urandom(SIZE)])
                views.append(filler.resolve())
        sessions["truncated"].truncate(2)
        cache.fork("forked", "child", 2)
        cache.free("forked")
        cluster.restart(0)
        start = time.monotonic()
        while any((left := on_disk()).values()) and time.monotonic() - start < 130:
            time.sleep(10)
        print(
            f"of 14 private blocks each, still on the drives after {time.monotonic() - start:.0f} s: {left}"
        )
        return 2 if left["control"] else int(any(left.values()))


sys.exit(main())
