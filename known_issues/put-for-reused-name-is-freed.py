"""An acknowledged put for a session that exists goes with an earlier session of that name.

docs/semantics.md of 0.1.0: "If the name has been opened again, the put is the new session's".

A host knows a session. While it is cut off from that shard, another frees the name and opens it again. The
first then puts blocks for it. Cause: a put that cannot ask is bound to the session that its host last knew.
In the control the name is not freed.
"""

# Seconds: 25
# Needs: nothing

import time

import tensorkeel as tk
from keyed import blocks, count, keys
from scene import IS_CONTROL, KIB, NAMESPACE, exit_with, local_cluster, require, within


def main():
    with local_cluster(5, "16MiB") as cluster:
        here, there = (cluster.connect(host).cache(NAMESPACE) for host in (4, 0))
        name = next(it for it in map("agent-{}".format, range(999)) if cluster.owner_of(NAMESPACE, it) == 1)
        here.open(name)
        if not IS_CONTROL:
            there.free(name)
        there.open(name)
        cluster.metadata.pause()
        cluster.pause(1)
        stored = []
        for prompt in (keys(f"prompt-{number}", 2) for number in range(20)):
            try:
                here.put(prompt, blocks(prompt, KIB), freed_with=(NAMESPACE, name), timeout=4)
                stored.append(prompt)
            except (tk.Unavailable, tk.Unconfirmed):
                continue  # Its own shard is the paused host's.
            if len(stored) == 3:
                break
        require(stored, "no put was acknowledged")
        cluster.resume(1)
        cluster.metadata.resume()
        cluster.wait_ready()
        time.sleep(5)

        def found():
            return sum(count(here.resolve(prompt)) == 2 for prompt in stored)

        within(lambda: found() == len(stored), 10)
        left = found()
        require(len(there.sessions()) == 1, "the session is gone")
    print(f"{left} of {len(stored)} puts are found, while their session exists")
    return int(left < len(stored))


if __name__ == "__main__":
    exit_with(main)
