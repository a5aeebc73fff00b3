"""Two attempts of several writers race for one version with different contents, and neither succeeds.

No fault. All writers but one or two get `Conflict`, which says that the name has other contents, and the rest
wait out their timeouts (600 s in the guide). Nothing is saved under the name.

Likely cause: every writer applies `Edit::Begin` by itself (`Publish::begin` in
crates/node/src/saves/publish.rs), and each `Begin` abandons an open upload of other contents. In the order
A0, B0, A1, B1 each attempt ends a writer of the other, and the last upload lacks a part for ever.

In the control the second attempt begins when the first has ended.
"""

# Seconds: 20
# Needs: nothing

from concurrent.futures import ThreadPoolExecutor
from threading import Barrier

import tensorkeel as tk
from scene import IS_CONTROL, exit_with, local_cluster
from versions import noise

RACES, WRITERS = 100, 16


def main():
    with local_cluster(4) as cluster, ThreadPoolExecutor(2 * WRITERS) as pool:
        clients = [cluster.connect(host) for host in range(4)]
        together = Barrier(WRITERS if IS_CONTROL else 2 * WRITERS)

        def publish(writer, attempt):
            part = {f"part-{writer}": noise(f"{attempt}{writer}", 1000)}
            together.wait()
            try:
                clients[writer % 4].publish(
                    f"m{race}", "1", part, writer=writer, writers=WRITERS, attempt=attempt, timeout=15
                )
                return "success"
            except tk.Error as error:
                return type(error).__name__

        for race in range(1, RACES + 1):
            first = pool.map(publish, range(WRITERS), "a" * WRITERS)
            first = list(first) if IS_CONTROL else first
            outcomes = [*pool.map(publish, range(WRITERS), "b" * WRITERS), *first]
            if "success" not in outcomes:
                print(f"in race {race} nobody succeeded: {outcomes}")
                return 1
        print(f"one attempt succeeded in each of {RACES} races")
        return 0


if __name__ == "__main__":
    exit_with(main)
