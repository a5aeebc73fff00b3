#!/usr/bin/env python3
"""What a fetch of 256 MiB asks of an RDMA card, and its processor time, on the stand-in `counting_verbs.c`.

The time is that of all nodes, without the stand-in's own copy. That leaves bytes in the processor's cache,
so hashing would cost more behind a card. The nodes are those of TENSORKEEL_BINARY.
"""

import argparse
import os
import struct
import subprocess
import tempfile
import time
from pathlib import Path

import tensorkeel as tk

BYTES = 256 << 20
COUNTS = [
    "messages",
    "bytes",
    "copy_ns",
    "pairs",
    "live_pairs",
    "registrations",
    "refusals",
    "port_queries",
    "batches",
]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--include", default="/usr/include", help="the folder with infiniband/verbs.h")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        source, library = Path(__file__).with_name("counting_verbs.c"), f"{folder}/libibverbs.so.1"
        subprocess.run(
            ["cc", "-O2", "-shared", "-fPIC", "-I", args.include, "-o", library, source], check=True
        )
        os.environ["LD_LIBRARY_PATH"] = folder
        scene("2 MiB", 2 << 20)
        scene("2 MiB, link_rate", 2 << 20, link_rate="48GB")
        scene("57 KB, link_rate", 57_000, link_rate="48GB")
        scene("16 KiB", 16 << 10)
        scene("2 MiB, max_mr_size", 2 << 20, most_registered=64 << 20)


def scene(label: str, block_bytes: int, link_rate: str | None = None, most_registered: int = 1 << 60) -> None:
    with tempfile.NamedTemporaryFile() as table:
        os.environ |= {"VERBS_TABLE": table.name, "VERBS_MAX_MR": str(most_registered)}
        flags = ["--rdma", "--spare-copies=never", "--processors=16"]
        with tk.LocalCluster(
            2, "1200MiB", metadata_members=1, node_args=flags, link_rate=link_rate
        ) as cluster:

            def counts() -> dict[str, int]:
                found = struct.unpack_from(f"{len(COUNTS)}q", Path(table.name).read_bytes())
                clocks = (~cluster.pid(host) << 3 | 2 for host in range(2))
                return dict(zip(COUNTS, found, strict=True), node_ns=sum(map(time.clock_gettime_ns, clocks)))

            here, there = (cluster.connect(host).cache("bench") for host in range(2))
            while counts()["registrations"] + counts()["refusals"] < 2:
                time.sleep(0.1)
            keys = [b"%d" % it for it in range(BYTES // block_bytes)]
            for name in "1234":
                there.open(name).append(keys, [os.urandom(block_bytes) for _ in keys], timeout=120)
                before = counts()
                with here.read(name, verify=False, timeout=120) as blocks:
                    assert len(blocks) == len(keys)
                did = {key: value - before[key] for key, value in counts().items()}
                print(
                    f"{label:20} fetch {name}: {did['bytes'] / BYTES:4.0%} by RDMA,",
                    f"{did['bytes'] // max(1, did['batches']) >> 10:4} KiB a batch,",
                    f"{did['pairs']:2} new queue pairs,",
                    f"{(did['node_ns'] - did['copy_ns']) / BYTES:.2f} s/GB",
                    flush=True,
                )


if __name__ == "__main__":
    main()
