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
