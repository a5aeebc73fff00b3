# What the last round's fixes have cost

Each file `bugs/NAME.md` has its own cost in availability, formats and messages, and [the changelog](../CHANGELOG.md) has those that users will notice. The protocol's version went from 8 to 9.

These runs are of seed 1, on 32 cores of an otherwise idle EPYC, with the two commits taking turns. None had a miss, a failed turn or a wrong block.

| | f5a7baf | bd7cf7e |
|---|---|---|
| `turns`, `tail_ms` | 51.1, 50.3, 49.7 | 54.9, 53.7, 54.0 |
| `turns`, median in ms | 2.74, 2.71, 2.76 | 2.96, 2.77, 2.99 |
| `workday`, `tail_ms`, one run each | 447 | 452 |

So `turns` is about 7% slower. Which fix costs that was not traced. One pair of `workday` cannot tell 1% from noise.

`turns` was measured again in the same way on 94b8a52c. That has the probe of an idle stream, the longer life of an admission ticket, and the report of each append's fate. No turn failed or missed.

| | f5a7baf | 94b8a52c |
|---|---|---|
| `turns`, `tail_ms` | 46.6, 46.1, 51.1 | 50.9, 51.8, 53.6 |
| `turns`, median in ms | 2.71, 2.51, 2.75 | 2.69, 2.76, 2.79 |

The median tail is 11% longer, though the ranges just overlap. `workday` was not measured again. Searches by keys have [a cost of their own](bugs/crowded-key-hides-sessions.md).

Neither was measured after 94b8a52c, so the speed that later fixes have cost is not known.

On this machine f5a7baf itself takes 50 ms, where [the benchmarks](../docs/benchmarks.md) have about 30 from another. Compare only within the table.

## The fixes since dd484ae1

These are the first 35 s of `workday --seed 7321 --shrink 4`, three runs each with the commits taking turns, built without link-time optimisation. No block was missed.

| | dd484ae1 | ef8d495c |
|---|---|---|
| `tail_ms` | 365, 369, 373 | 367, 373, 369 |
| median in ms | 2.11, 2.19, 2.25 | 2.38, 2.33, 2.27 |

So the median is about 7% slower, and the tail is as it was. The replayer does not hash its hits, so that cost is not in these figures.

The fixes after ef8d495c are not in them either. Their files state these costs, none of which is a measurement:

| who | cost |
|---|---|
| An engine with several ranks | [No hits for 15 s](bugs/restart-mixes-a-held-version.md) from the end of its node, as at a restart |
| Ranks that only read | They [send all keys of the prompt](bugs/reading-ranks-mix-versions.md), and may fetch the session twice where the host keeps no spare copy |
| A rank that is five turns behind, or whose turn has fallen back | It [misses blocks](bugs/later-turn-unbinds-an-earlier-one.md) that have lately had two versions |
| A cluster of two hosts | After one dies, [turns miss put blocks](bugs/lone-host-serves-dropped-blocks-unmarked.md) until the survivor has every shard, which needs etcd. They can also miss them during a cut |
| A tenant at or near its quota | It [fetches a popular prompt again and again](bugs/reads-by-keys-evict-a-tenants-puts.md), and beside a move can [lose spares that would have fitted](bugs/wandering-turns-exceed-a-tenants-quota.md) |
| Whoever abandons forks without an append or a lifetime | They [can fill a shard](bugs/snapshots-freed-in-crowded-shard.md), whose writes are then `Full` |
| A publish of tensors that are mapped from files | [Memory for a copy](bugs/publish-saves-the-next-step.md) |
| A switch of vLLM | It [no longer loads while it fetches](bugs/vllm-dies-after-a-switch-without-its-node.md) |
| A transformers class of one's own | No sharing if it [keeps a growing list](bugs/strings-and-lists-share-a-namespace.md) or [does not name the mask](bugs/prompt-is-fed-twice-without-a-mask.md), nor [across versions of Python](bugs/function-attribute-shares-a-namespace.md) if it keeps a function |
| A stopping node | It [can wait until its deadline](bugs/stop-skips-recovered-drives.md) for holders that have lately refused a write |
| An idle drive | [A read of 4 KiB every 5 s](bugs/idle-drive-fails-unnoticed.md) |
