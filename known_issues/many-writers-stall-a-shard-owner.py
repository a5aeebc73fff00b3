"""A publish by many writers does not finish, and freezes one shard owner after another for seconds.

No fault. 256 writers on transient nodes give 48 small files each, within the limits of 1,024 and 16,384. The
owner on which they meet answers nothing, not even `status`, for 4 to 7 s, and loses its shards. The meeting
moves, and the same happens there. In 40 s there were 68 to 110 takeovers, and all writers failed. A timeout
of 120 s did not help. In one run the owners sent 4.5 GB and grew to 1.9 GB of memory, for a version of 2.4
MB. 256 writers of 32 files each, and 128 of 128, did finish, but also cost takeovers. The threshold depends
on the processor.

Likely cause: `Writers::answer` in crates/node/src/saves/writers.rs wakes all writers at once on the control
thread. For each, `Meetings::share` in crates/protocol/src/saving/meetings.rs builds the whole manifest anew,
which is then encoded and sent. The callers take the stalled node for silent, drop its answers and ask again.

It needs about 5 GB of memory. In the control four writers give the same files.
"""

# Seconds: 45
# Needs: nothing

import asyncio
import subprocess
import sys

from extra_nodes import Nodes
from scene import IS_CONTROL, exit_with, local_cluster, until
from tensorkeel import aio
from versions import noise

WRITERS, SHARDS = 4 if IS_CONTROL else 256, 256 * 48
WATCH = """
import select, sys, time, tensorkeel
client, longest = tensorkeel.connect(sys.argv[1]), 0
while not select.select([sys.stdin], [], [], 0.02)[0]:
    began = time.monotonic()
    client.status()
    longest = max(longest, time.monotonic() - began)
print(longest)
"""


async def publish(sockets):
    clients = [await aio.connect(socket) for socket in sockets]

    def write(writer):
        part = {
            f"model.layers.{i}.mlp.down_proj.weight": noise(i, 200) for i in range(writer, SHARDS, WRITERS)
        }
        return clients[writer % 8].publish(
            "m", "1", part, writer=writer, writers=WRITERS, attempt="a", timeout=40
        )

    outcomes = await asyncio.gather(*map(write, range(WRITERS)), return_exceptions=True)
    return sum(isinstance(it, Exception) for it in outcomes)


def main():
    with local_cluster(3, "32MiB") as cluster, Nodes(cluster) as nodes:
        names = [f"trainer-{i}" for i in range(8)]
        for name in names:
            nodes.start(name, "--transient")
        until("the trainers' nodes are ready", lambda: all(map(nodes.is_ready, names)))
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        watchers = [
            subprocess.Popen([sys.executable, "-c", WATCH, cluster.socket(i)], **pipes) for i in range(3)
        ]

        failed = asyncio.run(publish(map(nodes.socket, names)))

        longest = max(float(watcher.communicate()[0]) for watcher in watchers)
        takeovers = sum(cluster.connect(host).status()["takeovers"] for host in range(3))
        print(
            f"an owner was silent for {longest:.2f} s, "
            f"and {takeovers} shards were taken over; {failed} writers failed"
        )
        return int(failed > 0 or (longest > 1 and takeovers > 0))


if __name__ == "__main__":
    exit_with(main)
