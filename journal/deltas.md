# Deltas

**Problem.** A training step changes about 2% of the values, in every shard. So it sent 99% of the model again, to two disks and to every replica.
By entropy, 2% of 16-bit values at random places need 2.9% of the bytes.

## What is saved

| option | trouble |
|---|---|
| Share chunks by their contents | Every chunk changes |
| Send a patch, and have the holders write the whole shard | Nothing stored would change. But each step writes and fsyncs the model twice, and the publish waits for that |
| The version names its base, which a delete must then keep | Repair, drains, stops, backups and losses would each have to follow references between uploads |
| **A shard is a root and patches, all files of its own placement group** | Chosen. Hard links count the references already, and the receipt and the transaction that save the group cover the base's bytes |

These were weighed by reasoning, and only the last was built. Its price is that each version lists its whole chains in etcd, at 75 bytes a step.
With 2,000 shards and 24 steps, a loop that never prunes would fill etcd's 2 GB in a day. So chains shorten to three steps as a model's records near 40 MB.

A patch is only an offer. Any trouble with it or with the base ends in one branch, which saves the group's shards whole. The same branch mends a saved delta whose root is lost, when its files are published again.

## Who compares

The publisher's node often has the base on its disk, but not if it is transient or the model is large. So the client opens the base like any engine, and compares in shared memory.
The base is then itself rebuilt from the step before, and a trainer's host receives at most patches.

## How it is rolled out

Patches could have travelled inside the shards' feeds, chunk by chunk. Every relay would then have to keep them, and a row could mix replicas with and without the base.
As a topic of their own they needed no change to the fan-out. Whatever is not rebuilt is loaded whole afterwards.

## The code

An edit is one byte of distance and the new value. That gives 3.02% on the `training` workload. Coding the distances by entropy could gain 0.14 points at most.
SmolLM2-135M in bf16, after a step of SGD at 1e-4, sent 0.5 to 0.6%. Real changes are mostly in the last bit, so coding the difference should gain more there. It was not tried.

**Tests.** The stories in `deltas`, the format's own tests, the fuzz target `patches`, and a source that changes between hashing and comparing in `test_publish.py`.
