"""Two ranks load their halves of a version that was published with `base=`, and one gets `Full` although it
fits.

No fault. The node has 128 MiB and the version 96 MiB. The step before is in memory, but nobody has it open.
The error says that "weights that are in use take" 96 MiB, while the other rank's 48 MiB are all that is open.
So on a host whose memory has room for one version and not for two, an engine with several ranks fails its
update.

Cause (read, and the error's figures agree): `Spread::load_after` in crates/node/src/weights/spread.rs.
`Rebuild::plan` holds the idle bases of the first rank's shards, and `Holds::check_capacity` counts those as
in use and refuses the second rank at once. `load_after` gives up only its own bases, and does not wait for
another load's.

The control publishes the same steps without a base.
"""

# Seconds: 10
# Needs: nothing

from concurrent.futures import ThreadPoolExecutor

import tensorkeel as tk
from scene import IS_CONTROL, MIB, exit_with, local_cluster, until
from versions import changed, holders, noise

STEPS = 10


def main():
    with local_cluster(4, "128MiB") as cluster, ThreadPoolExecutor(2) as pool:
        trainer, files = cluster.connect(0), {f"s{i:02}": noise(i, 6 * MIB) for i in range(16)}
        trainer.publish("m", "0", files)
        host = min(set(range(4)) - set(holders(cluster, 0, "m", "0")))
        ranks, refusals = [cluster.connect(host) for _ in range(2)], []
        ranks[0].weights("m", "0").release()

        def load(rank):
            try:
                return ranks[rank].weights("m", str(step), shards=sorted(files)[rank::2])
            except tk.Full as error:
                refusals.append(error)

        for step in range(1, STEPS + 1):
            files = {name: changed(data, step) for name, data in files.items()}
            trainer.publish("m", str(step), files, base=None if IS_CONTROL else str(step - 1))
            trainer.prune("m", keep_last=2)
            until("nothing is open", lambda: ranks[0].status()["pins"] == 0)
            for weights in list(pool.map(load, range(2))):
                weights and weights.release()
        print(f"a rank got Full in {len(refusals)} of {STEPS} steps", refusals[:1])
        return int(bool(refusals))


if __name__ == "__main__":
    exit_with(main)
