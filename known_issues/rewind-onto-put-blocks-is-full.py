"""A turn that replaces a large session gets `Full` for ever, if it has found even one block by its key.

A host of 32 MiB has a session of 20 MiB. The next turn has another context of 20 MiB, whose first block was
put, as a system prompt is. It has released its view, so its append should truncate first. It gets `Full`
instead, as does every later turn: the obsolete blocks stay, and the conversation is never cached again.

Likely cause: in `Turn::append_to` (crates/client/src/turn/mod.rs) `cut_first` is reached only if `rejoining`
is zero. Otherwise the `Full` of the second attempt, which names the found blocks in place, is final.

--control leaves the put out.
"""

# Seconds: 5
# Needs: nothing

import tensorkeel as tk
from keyed import blocks, count, keys
from scene import IS_CONTROL, NAMESPACE, exit_with


def main():
    with tk.LocalCluster(1, "32MiB", metadata_members=1) as cluster:
        cache = cluster.connect(0).cache(NAMESPACE)

        def turn(prompt):
            turn = cache.turn("agent")
            found = count(turn.resolve(prompt))
            turn.append(prompt[found:], blocks(prompt[found:]), at=found)

        turn(keys("old", 20))
        new = keys("new", 20)
        if not IS_CONTROL:
            cache.put(new[:1], blocks(new[:1]))
        for _ in range(5):
            try:
                turn(new)
                print("the turn has replaced the session")
                return 0
            except tk.Full as error:
                last = str(error)
        print(f"five turns in a row got Full: {last}")
        return 1


if __name__ == "__main__":
    exit_with(main)
