"""In overload one rank's `turn` is shed while another's succeeds, so that one's append waits out its whole
timeout.

Two ranks make every call together. The nodes are short of processor time (they run for 3 ms in 30), and turns
come ever faster until some are shed. Then rank 0 gets `Shed`, and is told to go on without the session. Rank
1 opens it all the same, so the node does the work that it meant to shed. Its append then waits for rank 0
until its timeout (8 s here, 30 s by default), and ends in a plain `Unavailable`. Appends and puts are shed
for all ranks alike.

Likely cause: `Opens::open` in crates/node/src/ranks/opens.rs forgets an open that has failed, so the next
rank begins its own. That passes its own connection's gate (`Turns::serve`), which is idle, since the lowest
rank leads all writes and searches.

--control makes the same calls, a few a second and on nodes that are not starved.
"""

# Seconds: 20
# Needs: nothing

import asyncio
import os
import signal
import threading
import time

import tensorkeel as tk
from keyed import keys
from scene import IS_CONTROL, NAMESPACE, exit_with, require
from tensorkeel import aio


def starve(pids, is_over):
    while not is_over.is_set():
        for number, seconds in ((signal.SIGSTOP, 0.027), (signal.SIGCONT, 0.003)):
            for pid in pids:
                os.kill(pid, number)
            time.sleep(seconds)


async def load(socket):
    ranks = [(await aio.connect(socket)).cache(NAMESPACE, rank=it, ranks=2, engine="e") for it in range(2)]
    tasks, shed, stalls = [], [], []

    async def conversation(name):
        turns = await asyncio.gather(*(rank.turn(name) for rank in ranks), return_exceptions=True)
        begun = [turn for turn in turns if not isinstance(turn, Exception)]
        is_shed, began = any(isinstance(turn, tk.Shed) for turn in turns), time.monotonic()
        shed.extend([name] * is_shed)
        for at, key in enumerate(keys(name, 4)):
            appends = (turn.append([key], [b"part"], at=at, timeout=8) for turn in begun)
            outcomes = await asyncio.gather(*appends, return_exceptions=True)
            if errors := [it for it in outcomes if isinstance(it, Exception)]:
                if is_shed and "have not sent their parts" in str(errors[0]):
                    stalls.append(time.monotonic() - began)
                return

    start = time.monotonic()
    while len(shed) < 200 and (elapsed := time.monotonic() - start) < (10 if IS_CONTROL else 60):
        while len(tasks) < (20 * elapsed if IS_CONTROL else 100 * elapsed**2):
            tasks.append(asyncio.create_task(conversation(f"agent-{len(tasks)}")))
        await asyncio.sleep(0.005)
    await asyncio.gather(*tasks)
    require(shed or IS_CONTROL, "nothing was shed")
    print(
        f"{len(shed)} of {len(tasks)} turns were shed; in {len(stalls)} of them another rank had its turn, "
        f"and waited {min(stalls, default=0):.1f} s or more in its append"
    )
    return bool(stalls)


def main():
    with tk.LocalCluster(3, "256MiB", metadata_members=1) as cluster:
        pids, is_over = [] if IS_CONTROL else [cluster.pid(host) for host in range(3)], threading.Event()
        (starving := threading.Thread(target=starve, args=(pids, is_over))).start()
        try:
            return asyncio.run(load(cluster.socket(0)))
        finally:
            is_over.set()
            starving.join()


if __name__ == "__main__":
    exit_with(main)
