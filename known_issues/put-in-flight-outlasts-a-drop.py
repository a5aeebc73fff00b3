"""Puts of an engine that was stopped before a drop land after it, and every host serves them.

docs/policies.md: dropping a namespace frees "the blocks that were put", if its engines are stopped first.

An engine begins its puts while its host is cut off for 0.2 s, and is killed. The link is mended, and the drop
succeeds and names no host. Cause: a drop is no fence, so a write that a node still retries lands after it.
The control drops five seconds later.
"""

# Seconds: 20
# Needs: nothing

import multiprocessing
import threading
import time

import tensorkeel as tk
from keyed import blocks, count, keys
from scene import IS_CONTROL, NAMESPACE, exit_with, local_cluster, output_of, require

CHATS = [keys(f"chat-{number}", 2) for number in range(16)]


def engine(socket, step):
    cache = tk.connect(socket).cache(NAMESPACE)
    step.wait()
    step.wait()
    for chat in CHATS:
        threading.Thread(target=cache.put, args=(chat, blocks(chat, 4096))).start()


def main():
    with local_cluster(4, lease=2) as cluster:
        context = multiprocessing.get_context("spawn")
        step = context.Barrier(2, timeout=30)
        process = context.Process(target=engine, args=(cluster.socket(0), step))
        process.start()
        step.wait()
        cluster.partition([0], [1, 2, 3])
        step.wait()
        time.sleep(0.2)
        process.kill()
        process.join()
        cluster.heal()
        time.sleep(5 * IS_CONTROL)
        require("host-" not in output_of(cluster, "namespaces", "drop", NAMESPACE, via=1), "a host was named")
        time.sleep(5)
        cache = cluster.connect(2).cache(NAMESPACE)
        left = sum(count(cache.resolve(chat)) > 0 for chat in CHATS)
    print(f"5 s after the drop, another host serves {left} of the dead engine's {len(CHATS)} puts")
    return int(left > 0)


if __name__ == "__main__":
    exit_with(main)
