"""A `free` removes what was put for its session (docs/semantics.md).

Steps: a host frees a session, but does not hear the answer. Another opens the name again. Then the first
hears again, and its free succeeds. In the control the name is not opened again.

Exits 1 if the blocks that were put for the freed session stay, 0 if they go, and 2 if they stay in the
control.
"""

# Seconds: 15

from concurrent.futures import ThreadPoolExecutor
from itertools import count

import tensorkeel as tk
from scene import BINARY, NAMESPACE, NoScene, exit_with, until, within

KEYS = [b"first", b"second"]


def stay(opens_again):
    with tk.LocalCluster(4, "64MiB", metadata_members=1, binary=BINARY) as cluster:
        freer, other = (cluster.connect(host).cache(NAMESPACE) for host in (0, 1))
        name = next(it for it in map("agent-{}".format, count()) if cluster.owner_of(NAMESPACE, it) == 1)
        freer.open(name)
        other.put(KEYS, [b"private"] * 2, freed_with=(NAMESPACE, name))

        def is_gone():
            try:
                return not other.home(name)
            except tk.Miss:
                return True

        # So no shard changes hands.
        cluster.metadata.pause()
        cluster.partition([1, 2, 3], [0], one_way=True)
        with ThreadPoolExecutor() as pool:
            free = pool.submit(freer.free, name, timeout=30)
            until("the session is freed", is_gone)
            if opens_again:
                other.open(name)
            cluster.heal()
            cluster.metadata.resume()
            free.result()
        return not within(lambda: len(other.resolve(KEYS)) == 0, 5)


def main():
    if stay(opens_again=False):
        raise NoScene("they stay in the control too")
    have_stayed = stay(opens_again=True)
    print(
        f"after a free that has succeeded, its session's put blocks {'stay' if have_stayed else 'are gone'}"
    )
    return int(have_stayed)


exit_with(main)
