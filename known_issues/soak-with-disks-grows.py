"""In the soak with disks, etcd's keys grow by more than the 3% allowed. So may a node's descriptors.

docs/coverage.md: nothing grows in a node under a steady load.
"""

# Seconds: 2900
# Needs: nothing

import subprocess
import sys


def main():
    command = [sys.executable, "-B", "bench/soak.py", "--disk=32", "--minutes=45"]
    soak = subprocess.run(command, stderr=subprocess.PIPE, text=True)
    verdict = (soak.stderr.strip().splitlines() or ["nothing grew"])[-1]
    print(verdict)
    names = "etcd_keys", "etcd_record_bytes", "etcd_used_KiB", "etcd_file_KiB", "resident_KiB", "descriptors"
    is_known = set(verdict.split(", ")) <= {f"{name} grew" for name in names}
    sys.exit(0 if soak.returncode == 0 else 1 if is_known else 2)


if __name__ == "__main__":
    main()
