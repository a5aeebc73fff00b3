"""A turn that appends one byte evicts six idle sessions, and leaves half of the memory free.

A host of 64 MiB has seven sessions of 4 MiB and a put prompt of 28 MiB. A new conversation's turn finds that
prompt in local memory, and appends one byte. The node evicts 24 MiB of only copies for a second copy of the
prompt, finds that it has those very chunks, and throws the copy away. Every first turn on a shared prompt
does so, with as much memory as the prompt has.

Likely cause: `Turn::append_to` in crates/client/src/turn/mod.rs first sends what it found by keys as new
blocks (`may_copy`), and names them in place (`Unsent::after`) only after a `Full`. The reservation evicts
sessions before it is refused, and `Memory::seal` then drops the duplicate. Ranks always name them in place.

--control has the turn fork a session with the same prompt instead, which ends with the same contents.
"""

# Seconds: 5
# Needs: nothing

import tensorkeel as tk
from keyed import blocks, count, keys
from scene import IS_CONTROL, MIB, NAMESPACE, exit_with, require

NAMES = [f"idle-{number}" for number in range(7)]


def main():
    with tk.LocalCluster(1, "64MiB", metadata_members=1) as cluster:
        client = cluster.connect(0)
        cache, prompt = client.cache(NAMESPACE), keys("prompt", 28)

        def lost():
            return [name for name in NAMES if count(cache.resolve(keys(name, 4))) < 4]

        for name in NAMES:
            cache.open(name).append(keys(name, 4), blocks(keys(name, 4)))
        if IS_CONTROL:
            cache.open("prompt").append(prompt, blocks(prompt))
            cache.fork("prompt", "new")
        else:
            cache.put(prompt, blocks(prompt))
        require(not lost(), "sessions were evicted before the turn")

        turn = cache.turn("new")
        require(count(turn.resolve([*prompt, b"question"])) == 28, "the turn has not found the prompt")
        turn.append([b"question"], [b"1"], at=28)
        used, gone = client.status()["used_bytes"] // MIB, lost()
        print(
            f"after an append of one byte {len(gone)} of 7 idle sessions are lost, "
            f"and {used} of 64 MiB in use"
        )
        return bool(gone)


if __name__ == "__main__":
    exit_with(main)
