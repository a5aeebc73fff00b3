"""A free removes the rest of a put for its session, although a put for no session has named some of its keys.

Keys 1 to 4 are put for a session. Another host misses keys 0 to 2 and puts them, as an engine does. After the
free, keys 3 and 4 are gone. The second put keeps all its own blocks, and no byte is wrong.

Cause: an expected put asks the directory only about its first key, so the other chain stays attached.

In the control the second host does not look first, so that its put is not an expected one.
"""

# Seconds: 10
# Needs: nothing

import time

from scene import IS_CONTROL, NAMESPACE, block, exit_with, local_cluster, require


def main():
    keys = [f"key-{index}".encode() for index in range(5)]
    blocks = [block("prompt", key, 4096) for key in keys]
    with local_cluster(4) as cluster:
        first, second, third = (cluster.connect(host).cache(NAMESPACE) for host in range(3))
        first.open("agent")
        first.put(keys[1:], blocks[1:], freed_with=(NAMESPACE, "agent"))
        time.sleep(3)
        require(IS_CONTROL or len(second.resolve(keys[:3])) == 0, "key 0 was found")
        second.put(keys[:3], blocks[:3])
        time.sleep(3)
        require(third.prefix_len(keys[1:]) == 4, "the first put is not found")
        first.free("agent")
        time.sleep(1)
        left, own = len(third.resolve(keys[1:])), len(third.resolve(keys[:3]))
    print(f"after the free {left} of the first put's 4 keys are found, and {own} of the second's 3")
    return int((left, own) != (4, 3))


if __name__ == "__main__":
    exit_with(main)
