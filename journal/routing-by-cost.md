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
