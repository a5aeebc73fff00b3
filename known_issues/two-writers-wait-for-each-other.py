"""After a partition has healed, two writers of one version wait for each other until their timeouts.

The partition lasts 28 s. Each writer gives up on a host of the other side, which is a holder of the other's
part. All hosts are then healthy, but neither commits. A repeat finishes at once.

Cause: `awaits_others` in crates/node/src/saves/publish.rs counts no copy on a host that this publish has
shunned, and a shun lasts for the whole call.

In the control there is no partition.
"""

# Seconds: 100
# Needs: nothing

import time
from concurrent.futures import ThreadPoolExecutor

import tensorkeel as tk
from scene import IS_CONTROL, MIB, block, exit_with, local_cluster

TIMEOUT_S = 60
# Holders are chosen by chance, so several run at once.
PUBLISHES = 10


def write(cluster, model, writer):
    part = {f"part-{writer}.bin": block(model, writer, 8 * MIB)}
    try:
        client = cluster.connect(writer)
        client.publish(model, "1", part, writer=writer, writers=2, attempt="one", timeout=TIMEOUT_S)
        return "saved", time.monotonic()
    except (tk.Unconfirmed, tk.Retryable) as error:
        print(repr(error))
        return type(error).__name__, time.monotonic()


def attempt():
    with local_cluster(4, link_rate="8MiB") as cluster, ThreadPoolExecutor(2 * PUBLISHES) as pool:

        def begin(model):
            return [pool.submit(write, cluster, model, writer) for writer in (0, 1)]

        calls = {model: begin(model) for model in map("model-{}".format, range(PUBLISHES))}
        time.sleep(1.5)
        if not IS_CONTROL:
            cluster.partition([0, 2], [1, 3])
            time.sleep(28)
            cluster.heal()
        healed, waits = time.monotonic(), {}
        for model, pair in calls.items():
            outcomes, ends = zip(*(call.result() for call in pair), strict=False)
            if "saved" not in outcomes and min(ends) - healed > TIMEOUT_S / 2:
                waits[model] = min(ends) - healed
        began = time.monotonic()
        repeats = {call.result()[0] for model in waits for call in begin(model)}
    print(
        f"in {len(waits)} of {PUBLISHES} publishes both writers timed out, "
        f"up to {max(waits.values(), default=0):.0f} s "
        "after the partition had healed; "
        f"all repeats together gave {sorted(repeats)} in {time.monotonic() - began:.1f} s"
    )
    return bool(waits)


def main():
    return int(any(attempt() for _ in range(1 if IS_CONTROL else 4)))


if __name__ == "__main__":
    exit_with(main)
