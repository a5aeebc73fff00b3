"""A free removes the rest of a put that another has overlapped, if a shard's owner was silent for a moment.

docs/semantics.md once promised that a free leaves all of a put's blocks if a put for another session, or for
none, has named any of their keys. It now excepts this case.

Keys 1 to 4 are put for a session. Another host misses keys 0 to 2, and puts them while a third is paused for
0.3 s. Cause: a put waits 100 ms for the owners of its later keys, and never learns of an overlap that only a
silent one knows. The control pauses nobody.
"""

# Seconds: 25
# Needs: nothing

import threading
import time

from keyed import blocks, count, keys
from scene import IS_CONTROL, NAMESPACE, exit_with, local_cluster, require

TRIES = 40


def main():
    with local_cluster(4, lease=2) as cluster:
        first, second, third = (cluster.connect(host).cache(NAMESPACE) for host in range(3))
        first.open("agent")
        chats = [keys(f"chat-{number}", 6) for number in range(TRIES)]
        for chat in chats:
            second.put(chat[:1], blocks(chat[:1], 4096))
            first.put(chat[2:], blocks(chat[2:], 4096), freed_with=(NAMESPACE, "agent"))
        time.sleep(2)
        for chat in chats:
            require(count(second.resolve(chat[:4])) == 1, "the later keys were found")
            if not IS_CONTROL:
                cluster.pause(3)
            wake = threading.Timer(0.3, cluster.resume, [3])
            wake.start()
            second.put(chat[1:4], blocks(chat[1:4], 4096), after=chat[0])
            wake.join()
        time.sleep(2)
        first.free("agent")
        time.sleep(2)
        lost = sum(count(third.resolve(chat[2:])) < 4 for chat in chats)
    print(f"the free took the rest of {lost} of {TRIES} puts that another had overlapped")
    return int(lost > 0)


if __name__ == "__main__":
    exit_with(main)
