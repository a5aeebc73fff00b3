"""After the shard of a put's first key was lost and another put has won that key, the drives still give the
earlier version to a host that follows the earlier conversation.

docs/promises.md: "Among puts that begin at the same key, the first version wins." docs/semantics.md: "a
loser's bytes are never served."

Host 0 puts prompts in two parts each, writes them to the drives and dies, so that nobody claims the keys of
the second parts again. Two more hosts restart together, which loses some shards. Another host puts the second
parts anew, and a third resolves whole prompts. It must give the versions that those puts were told.
"""

# Seconds: 25

import tensorkeel as tk
from scene import BINARY, NAMESPACE, NoScene, block, exit_with, written

PROMPTS, SIZE = 40, 64 << 10


def keys(prompt, part):
    return [f"{prompt}/{part}/{index}".encode() for index in range(2)]


def put(cache, prompt, part, writer, after=None):
    return cache.put(keys(prompt, part), [block(writer, index, SIZE) for index in range(2)], after=after)


def main():
    options = {"memory": "16MiB", "disk": "64MiB", "metadata_members": 1, "binary": BINARY}
    with tk.LocalCluster(hosts=7, **options) as cluster:
        cache, first = cluster.connect(0).cache(NAMESPACE), []
        for prompt in range(PROMPTS):
            put(cache, prompt, 0, "first")
            first.append(put(cache, prompt, 1, "first", keys(prompt, 0)[-1]))
        written(cluster, 0)
        cluster.kill(0)
        cluster.restart(0)
        cluster.wait_ready()
        for others in ([1, 2], [2, 3], [1, 3]):
            for step in (cluster.pause, cluster.kill, cluster.restart):
                for host in others:
                    step(host)
            cluster.wait_ready()

        writer, reader = (cluster.connect(host).cache(NAMESPACE) for host in (4, 5))
        told = [put(writer, prompt, 1, "second") for prompt in range(PROMPTS)]
        won = [prompt for prompt in range(PROMPTS) if told[prompt] != first[prompt]]
        if not won:
            raise NoScene("no key was won again")
        wrong = 0
        for prompt in won:
            with reader.resolve(keys(prompt, 0) + keys(prompt, 1)) as blocks:
                wrong += any(found.version in first[prompt] for found in blocks)
        print(f"{len(won)} keys were won again, and {wrong} of them gave their earlier version")
        return 1 if wrong else 0


if __name__ == "__main__":
    exit_with(main)
