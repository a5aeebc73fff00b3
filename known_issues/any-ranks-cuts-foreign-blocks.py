"""A reader with `any_ranks=True` is given pieces of blocks whose writers did not allow another number of
ranks.

Two ranks write a session without `any_ranks`, so their blocks may be cut only in two. Four ranks with
`any_ranks=True` open it. Their `resolve` (and `read` and `stream`) should miss those blocks, as it does
without the flag and by keys. Instead each rank gets half of another rank's part, with nothing counted as
missed. Only the key, which has eight more bytes, shows it.

Likely cause: `Blocks::new` in crates/client/src/blocks.rs looks for foreign spans only if `part !=
part.for_any_ranks()`, so never for such a reader.

--control leaves the reader's flag out.
"""

# Seconds: 5
# Needs: nothing

from concurrent.futures import ThreadPoolExecutor

import tensorkeel as tk
from scene import IS_CONTROL, NAMESPACE, exit_with


def main():
    with tk.LocalCluster(1, "64MiB", metadata_members=1) as cluster, ThreadPoolExecutor(2) as threads:
        client = cluster.connect(0)

        def write(rank, part):
            client.cache(NAMESPACE, rank=rank, ranks=2, engine="two").open("agent").append([b"key"], [part])

        def read(rank):
            cache = client.cache(NAMESPACE, rank=rank, ranks=4, engine="four", any_ranks=not IS_CONTROL)
            return [bytes(block.data) for block in cache.open("agent").resolve()]

        list(threads.map(write, range(2), [b"K0K1V0V1", b"K2K3V2V3"]))
        parts = [read(rank) for rank in range(4)]
        print(f"two ranks wrote K0K1V0V1 and K2K3V2V3; four ranks resolve {parts}")
        return any(parts)


if __name__ == "__main__":
    exit_with(main)
