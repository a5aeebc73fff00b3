"""After a rewind, a rank that has searched more often than the others misses a prompt that is on its host.

Cause: `Searches::search_apart` (crates/node/src/ranks/searches.rs) keeps to what is left of the earlier
versions while another rank may still come for them.
"""

# Seconds: 5
# Needs: nothing

import tensorkeel as tk
from scene import BINARY, NAMESPACE, exit_with


def main():
    with tk.LocalCluster(hosts=1, binary=BINARY, memory="16MiB", metadata_members=1) as cluster:
        client = cluster.connect(0)
        writer = client.cache(NAMESPACE)
        ranks = [client.cache(NAMESPACE, rank=rank, ranks=2, engine="e", any_ranks=True) for rank in range(2)]
        prompt = [b"%d" % position for position in range(8)]
        writer.open("old").append(prompt, [b"aa"] * 8)
        ranks[0].resolve(prompt)
        writer.open("new").append(prompt, [b"bb"] * 8)
        writer.open("old").truncate(2)
        found = len(ranks[0].resolve(prompt))
    print(f"the rank finds {found} of 8 blocks")
    return int(found < 8)


if __name__ == "__main__":
    exit_with(main)
