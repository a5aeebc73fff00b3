"""A wait with `upcoming=True` that was cancelled keeps a version's size of its node's memory.

The wait has the guide's timeout of 600 s. A publish is interrupted before its commit, and the engine cancels
the wait. `status` shows no pin, yet the engine gets `Full` for the version that it served before. Dropping
the client does not help.

Cause: `wait_for` in crates/node/src/weights/upcoming.rs ends with its engine's connection, the version or
the timeout. It does not hear of a cancelled call. A dropped client keeps its socket open until all its calls
are answered (`Wire::retire` in crates/client/src/wire.rs).

In the control the engine has not waited.
"""

# Seconds: 40
# Needs: nothing

import asyncio
import contextlib
import gc
import weakref

import tensorkeel as tk
from scene import IS_CONTROL, MIB, block, exit_with, local_cluster, require, until
from tensorkeel import aio

SIZE = 40 * MIB


async def attempt(cluster, drops_client):
    trainer, observer, engine = cluster.connect(0), cluster.connect(2), await aio.connect(cluster.socket(2))

    def interrupt(stage, *_):
        if stage == "committing":
            until("the node has loaded it", lambda: IS_CONTROL or observer.status()["used_bytes"] >= SIZE)
            raise InterruptedError

    trainer.publish("policy", "1", {"w": block("w", 1, SIZE)})
    call = asyncio.sleep(600) if IS_CONTROL else engine.weights("policy", "2", upcoming=True, timeout=600)
    wait = asyncio.create_task(call)
    with contextlib.suppress(InterruptedError):
        source = {"w": block("w", 2, SIZE)}
        await asyncio.to_thread(trainer.publish, "policy", "2", source, progress=interrupt)
    require(wait.cancel(), "the wait had ended")
    await asyncio.wait([wait])
    if drops_client:
        dropped, engine = weakref.ref(engine), await aio.connect(cluster.socket(2))
        del call, wait
        gc.collect()
        require(dropped() is None, "the client is still in use")
    await asyncio.sleep(15)
    try:
        (await engine.weights("policy", "1")).release()
    except tk.Full as error:
        what = "the client was dropped" if drops_client else "the wait was cancelled"
        print(f"15 s after {what}, with {observer.status()['pins']} pins: {error!r}")
        return 1
    print("the engine loaded its former version")
    return 0


def main():
    outcomes = []
    for drops_client in (False, True):
        with local_cluster(3) as cluster:
            outcomes.append(asyncio.run(attempt(cluster, drops_client)))
    return max(outcomes)


if __name__ == "__main__":
    exit_with(main)
