"""The chains of a home that has died stay in the directory for as long as the prompt that they began with is
on disk.

docs/semantics.md: "A chain leaves the directory seconds after its last own block has gone from every host",
and a session is freed once "no byte of its own is left" and "its home has been dead for `forget_lost_after`".

Host 0 puts conversations that follow a shared prompt, and is killed and restarted. Other traffic pushes all
their own blocks off the drives, while the prompt stays in use. The directory's entries are counted. In the
control they share no prompt. Every crash, and every stop of the whole cluster, leaves one more such set
behind.
"""

# Seconds: 35

import time

import tensorkeel as tk
from scene import BINARY, NAMESPACE, NoScene, append, block, exit_with, written

CONVERSATIONS = 200


def run(shares_prompt):
    options = {
        "memory": "32MiB",
        "disk": "16MiB",
        "metadata_members": 1,
        "node_args": ["--forget-lost-after=2s"],
    }
    with tk.LocalCluster(hosts=4, binary=BINARY, **options) as cluster:
        here, there = (cluster.connect(host).cache(NAMESPACE) for host in range(2))

        def entries():
            return sum(cluster.connect(host).status()["directory_entries"] for host in range(4))

        def converse(cache, name, after):
            if after:
                cache.resolve([b"prompt"]).release()
            cache.put([name.encode()], [block(name, 0, 1 << 12)], after=after)

        there.put([b"prompt"], [block("prompt", 0, 1 << 16)])
        converse(there, "first", b"prompt")
        for number in range(CONVERSATIONS):
            converse(here, f"old-{number}", b"prompt" if shares_prompt else None)
        written(cluster, 0)
        before = entries()
        cluster.restart(0)
        cluster.wait_ready()
        for number in range(60):
            converse(there, f"new-{number}", b"prompt")
            append(there.open(f"busy-{number}"), number, range(2))
            written(cluster, 1)
        for number in range(60):
            there.free(f"busy-{number}")
        left = sum(there.prefix_len([f"old-{number}".encode()]) for number in range(CONVERSATIONS))
        if left:
            raise NoScene(f"{left} conversations are still on disk")
        end = time.monotonic() + 20
        while entries() >= before and time.monotonic() < end:
            time.sleep(1)
        print(
            f"  {'with' if shares_prompt else 'without'} a shared prompt: {before} entries before, "
            f"{entries()} after"
        )
        return entries() >= before


def main():
    if run(False):
        raise NoScene("the control kept its entries")
    stays = run(True)
    print(
        f"{CONVERSATIONS} chains with no block of their own left {'are still in' if stays else 'have left'} "
        f"the directory"
    )
    return 1 if stays else 0


if __name__ == "__main__":
    exit_with(main)
