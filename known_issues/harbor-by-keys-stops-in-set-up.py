"""`harbor --by-keys` has stopped in its set-up with "no answer from shard", in one of two runs.

docs/semantics.md: a shard stops answering only when hosts fail. Here none does, but starved owners lose
their leases.

It needs a quiet machine with 32 cores and 64 GiB, and makes up to three runs.
"""

# Seconds: 1200

from scene import NoScene, bench, exit_with


def main():
    for run in 1, 2, 3:
        replay = bench("harbor", "--by-keys")
        if "could not set up" in replay.stderr and "no answer from shard" in replay.stderr:
            print(f"run {run} stopped in its set-up:", replay.stderr.strip().splitlines()[-1])
            return 1
        if not replay.stdout:
            raise NoScene(replay.stderr[-500:])
    print("all three runs got through their set-up")
    return 0


if __name__ == "__main__":
    exit_with(main)
