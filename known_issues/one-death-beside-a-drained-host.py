"""Of three hosts one is drained and still runs. One death then stops sessions until an operator acts.

docs/runbook.md: "A dead host's shards are taken over within half a second". docs/semantics.md excuses three
hosts only "while two hosts are down". In the control nothing is drained.
"""

# Seconds: 70
# Needs: nothing

import time

import tensorkeel as tk
from scene import BINARY, NAMESPACE, NoScene, drain, exit_with


def refused(is_drained):
    with tk.LocalCluster(3, "64MiB", metadata_members=1, binary=BINARY) as cluster:
        if is_drained and not drain(cluster, 0, 1):
            raise NoScene("the drain failed")
        cluster.kill(1)
        time.sleep(20)
        cache, errors = cluster.connect(2, timeout=2).cache(NAMESPACE), []
        for index in range(10):
            try:
                cache.open(f"s{index}")
            except tk.Error as error:
                errors.append(error)
        print(f"  drained={is_drained}: {len(errors)} of 10 opens failed, 20 s after the kill", errors[:1])
        return errors


def main():
    if refused(False):
        raise NoScene("the control failed too")
    return int(bool(refused(True)))


if __name__ == "__main__":
    exit_with(main)
