# Routing by cost

The picker kept a turn at home however busy that was, and knew nothing of sizes. `workday`'s own router moves a tenth of the turns at random, and the
slowest turns are the long sessions among them. The aim was the same balance with fewer and smaller moves.

## The weights

A throwaway model had an LRU for each host, one queue for each link, and groups of 6+2. These are means of seeds 1 to 3.

| router | fetch | move | tail, ms | `load_skew` | blocks moved, millions |
|---|---|---|---|---|---|
| the trace's | | | 380 | 1.53 | 2.45 |
| by cost | 0.1 | 0.1 | 216 | 1.17 | 2.11 |
| | 0.25 | 0.1 | 196 | 1.24 | 0.96 |
| | 0.25 | 0.3 | 193 | 1.32 | 0.24 |
| | **0.5** | **0.3** | **188** | **1.38** | 0.10 |
| | 1 | 0.3 | 183 | 1.40 | 0.03 |

We had expected a trade between the tail and the balance. There is hardly one: new sessions, and those that return from disk, can go anywhere at no cost, and
placing only those well is more even than the trace. What is left of the tail is long sessions that come back from disk, which is [memory's business](serving-more.md).

| by itself, in the model | tail without | with |
|---|---|---|
| a host of the group, which reads a sixth locally | 229 | about 192 |
| counting the fetches under way on a node | 203 | about 192 |
| the square of the size, in place of the size | 188 | 185: left out |

## What was chosen

- **Load has two terms.** Engines report requests, and a context of 8,000 blocks is not one of 80. So the picker also counts the sizes that it has sent. Both are relative to their means, so several pickers can each see a share.
- **Sizes count in mean contexts.** A cost in milliseconds would need the link's rate and the engine's speed as settings.
- **`costs` asks the home and two holders.** The directory does not know what is evicted, and a session on disk is the one that is free to move. Asking all hosts would grow with the cluster.
- **`prepare` is not `prefetch`.** A prefetch yields to turns and takes no ticket, and its spare is the first thing that a full node evicts. `prepare` shares the turn's ticket, and pins a spare for up to a second.
  It is no `open` either, since a wrong hint must fence nobody.
- **A hint is a path, not a header.** With the picker dead, Envoy would pass a header on, and the engine would generate an answer.
- **A conversation without a name** is known by the last prefix of its last prompt. Naming it for the engine would allow a fetch ahead, but two branches of one conversation would then fence each other.

## On real nodes

One run each of `workday`. All but the first had [packing and heads last](serving-more.md). Only the second had its machine of 32 cores to itself.
The last four shared one drive with other clusters, and the last three a host that withheld 860 s of processor time. Running them side by side was a mistake.

| `--router picker` | seed | size | `tail_ms` | in the resolve | in the append | `load_skew` | the trace's |
|---|---|---|---|---|---|---|---|
| a development build on a busy machine | 1 | a quarter | 256 | 224 | 20 | 1.34 | 1.51 |
| **alone** | 1 | full | **188** | 150 | 33 | 1.39 | 1.51 |
| `--hint-ms 200` | 1 | a quarter | 393 | 108 | 266 | 1.40 | 1.51 |
| no hint | 3 | a quarter | 436 | 109 | 293 | 1.39 | 1.52 |
| `--hint-ms 200` | 3 | a quarter | 379 | 25 | 281 | 1.35 | 1.52 |
| `--hint-ms 200` | 2 | a quarter | 528 | 25 | 433 | 1.42 | 1.57 |

The goal of 225 ms was met in the one clean run. That of 150 ms with hints is not shown. They take the resolve out of the tail, and appends then make it.
The likely cause is drives that were behind, which was not traced. The last two runs missed 0.009% and 0.008% of their blocks, which was not traced either.
