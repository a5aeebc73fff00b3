"""A holder exits with 0 although the other copy has wrong bytes, if those lie beyond what is read in 5 s.

docs/semantics.md: a node exits with 0 only if another running host has just shown each of its saved shards.

strace slows the other holder's reads, so that a small version takes as long as a large one.
"""

# Seconds: 30
# Needs: root strace

import subprocess
import time

import tensorkeel as tk
from scene import BINARY, MIB, block, exit_with, terminate


def main():
    data = block("weights", 0, 32 * MIB)
    with tk.LocalCluster(hosts=2, binary=BINARY, memory="64MiB", metadata_members=1) as cluster:
        cluster.connect(0).publish("model", "1", {"weights": data})
        (path,) = cluster.data_dir(1).glob(f"weights-1/*/*-{len(data)}")
        with path.open("r+b") as file:
            file.seek(len(data) - 8)
            file.write(bytes(8))
        slow = ["-P", str(path), "-e", "trace=pread64", "-e", "inject=pread64:delay_enter=200000"]
        with subprocess.Popen(
            ["strace", "-qf", "-o", "/dev/null", "-p", str(cluster.pid(1)), *slow]
        ) as strace:
            try:
                time.sleep(1)
                terminate(cluster, 0)
            finally:
                strace.terminate()
        has_failed = "may have the last copy" in cluster.log(0)
        is_intact = path.read_bytes().startswith(data)
    print(f"the holder failed: {has_failed}; the other copy is intact: {is_intact}")
    return int(not has_failed and not is_intact)


if __name__ == "__main__":
    exit_with(main)
