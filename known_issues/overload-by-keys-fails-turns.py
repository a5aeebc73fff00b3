"""Lasting overload by keys fails turns: `workday --load 2 --by-keys` has failed from 180 to 2,166 of them.

docs/benchmarks.md, on overload: "The goal is no failed turn."

It needs a quiet machine with 32 cores, 32 GiB of disk, and the recorded traffic that bench/README.md names,
in the folder TENSORKEEL_BENCH_DATA.
"""

# Seconds: 400

import json

from scene import NoScene, bench, exit_with


def main():
    replay = bench("workday", "--load=2", "--by-keys")
    if not replay.stdout:
        raise NoScene(replay.stderr[-500:])
    failed = json.loads(replay.stdout)["failed_turns"]
    print(f"{failed} turns failed")
    return int(failed > 0)


if __name__ == "__main__":
    exit_with(main)
