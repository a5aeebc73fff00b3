# Spending a budget of writes

## The problem

A write budget left out whole sessions. Misses fell with the budget, but [the tail stayed over 4 s](disk-tier.md#with-a-budget-for-writes), since one long session that was left out recomputes everything.
The goal is 1.5 s on `workday` with 60% of its writes.

## A model first

`bench/generate.py workday --seed N | bench/wear.py 0.6` replays a trace against one LRU cache, and gives each policy the fixed setting that spends the budget. `tail_ms` for seeds 1 to 3, with about 350 for no budget:

| what is written | | | |
|---|---|---|---|
| some sessions, whole | 9,293 | 6,661 | 7,666 |
| long sessions, whole | 4,410 | 4,157 | 4,205 |
| the first 61% of each | 4,768 | 3,929 | 4,100 |
| **all but the last 850 to 930 blocks of each** | 2,141 | 1,989 | 1,939 |
| the same, by an oracle that knows what will be read | 992 | 352 | 665 |

The tail follows the largest miss, so the misses should be equal. An end is also what a rewind drops, and a short session is all end.
The oracle's lead is knowing who returns. Guessing that from a session's past was not tried.

## The design

Every chunk gets a stripe. While the budget is in debt, a chunk is written only once enough of its session follows it. That amount is the usual size of a session, times the debt over the credit that is left.
So it needs no setting, and the rate holds. Memory marks a withheld chunk as unconfirmed, which already travels with a session. Each append offers the budget its session's marked chunks, in order.

## Measured

`workday` in the simulator, with blocks of 1 KiB that do not pack, and links and drives 1.45 times as fast to make up for that. A scratch story opened, resolved and appended for each turn. Each row is one run.

| | seed | of the writes | `tail_ms` | of it, recomputing | missed |
|---|---|---|---|---|---|
| no budget | 11 | 100% | 491 | 0 | 0 |
| ends withheld | 11 | 52% | 4,973 | 1,782 | 3.1% |
| and no migration for them | 11 | 52% | 3,549 | 3,454 | 4.3% |
| the same | 11 | 59% | **3,081** | 2,976 | 3.6% |
| the same budget | 12 | | 3,305 | 3,159 | 3.8% |

**The goal is missed.** The former policy was not run in the simulator. On real nodes it had 4,489 to 6,300 ms with half the budget, which is not the same test.
Real nodes have run the new one only on a starved machine, where both had tails of over 10 s.

## Wrong guesses

- **Memory can treat a withheld end like any only copy.** Turns then waited for migrations that had nowhere to go. Withholding now pauses migration, so a host in debt may evict although another has room.
- **The queue can go on refusing what follows a miss.** On real nodes the median miss was the model's 880 blocks, but some sessions were missed whole, again and again. The likely cause was a chunk without a stripe, which can never be written later.

## Left

The amount differs between hosts and over time, and the tail takes the largest. That is probably the gap between 3.1 s and the model's 2.0. Neighbours could share their debt in their pongs.
What full drives evict is still the least recently used session, from its tail.
