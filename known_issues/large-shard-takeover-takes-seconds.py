"""The takeover of a large shard takes seconds, during which it does not answer.

A turn should see a wait of half a second at most when a shard's owner fails. docs/semantics.md, "Large
shards", says why it is longer: the state travels once to the next owner and once from there to each backup,
before the shard answers.

Four hosts have links of 1 Gbit/s. Forks of one prompt make a host's four shards list a million chunks each.
It is killed, and its shards must answer within a second. In the control they list a hundredth of that.
"""

# Seconds: 60

import itertools
import sys
import time

import tensorkeel as tk

NS = "m@1/bf16/tp0"
CHUNKS, PROMPT, VICTIM = 4_000_000, 2000, 1
ALLOWED, PATIENCE = 1, 60


def seconds_to_take_over(chunks):
    flags = ["--spare-copies=never"]
    with tk.LocalCluster(
        hosts=4, memory="64MiB", metadata_members=1, link_rate="125MB", node_args=flags
    ) as cluster:
        client = cluster.connect(0)
        client.switch_policy("shards", False)  # So that the shards stay where they are while they are filled.
        cache = client.cache(NS)
        prompt = cache.open("prompt")
        for block in range(PROMPT):
            prompt.append([b"%d" % block], [b"block"])
        names = (name for name in map(str, itertools.count()) if cluster.owner_of(NS, name) == VICTIM)
        names = list(itertools.islice(names, chunks // PROMPT))
        for name in names:
            cache.fork("prompt", name)
        cluster.kill(VICTIM)
        began, waiting = time.monotonic(), names[:20]
        while waiting and time.monotonic() - began < PATIENCE:
            try:
                cache.home(waiting[-1])
                waiting.pop()
            except tk.Unavailable:
                pass
        return time.monotonic() - began


control = seconds_to_take_over(CHUNKS // 100)
if control > ALLOWED:
    print(f"could not set the scene: even small shards took {control:.1f} s")
    sys.exit(2)
took = seconds_to_take_over(CHUNKS)
print(
    f"large shards answered {took:.1f} s after their owner was killed, and small ones after {control:.1f} s"
)
sys.exit(1 if took > ALLOWED else 0)
