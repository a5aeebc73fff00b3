# Policies and drains

All figures are from a 32-core machine that other builds kept at a load average of 100 to 500. Shares, skews and counts of decisions mean
something there; waits do not. "Scaled" means the same trace with block size and memory divided by one factor, which changes no count.

## Who decides

Reasoned, not measured. Gossip between pairs needs no coordinator, but a Python policy and an operator both want one view and one log. An elected
leader would put etcd under something that must work without it. So the first member on the ring that answers takes reports and decides, and nothing
guards against two doing so: every order names the configuration that it was meant for, and the receiver runs the ordinary handover or move. The price is
that the log starts afresh with each coordinator. Switches and quotas are one etcd record under the prefix that nodes watch anyway.

## Shards

Load is requests a second for each shard. A split cannot divide one hot name, so the owner samples every 13th request and reports its busiest
name's share. One decision splits into as many as 16 parts, because each part takes two reports to measure.

Half of all appends on one shard, 16 hosts, 5,100 appends a second (`cargo run --release -p tensorkeel-bench --example hot_shard`):

| second | 1 | 2 | 3 | 4 | 5 | 6 | 15 |
|---|---|---|---|---|---|---|---|
| its first owner's share (6.2% is fair) | 52% | 53% | 60% | 52% | 34% | 5.5% | 5.7% |
| the busiest owner's | 52% | 53% | 60% | 52% | 34% | 7.0% | 7.1% |
| shards | 64 | 64 | 79 | 79 | 79 | 79 | 79 |

No append failed. Two things were wrong at first, both seen in the decision log:

- On `failover`, five shards were offered to the paused host. Its backups had taken its shards after 0.3 s, its report was good for 3 s, and so it looked
  the poorest. No harm came of it, since the receiver runs a handover. Now a node that has lost all its shards since its report is left out.
- On `hot`, an owner that had been relieved of two shards was given two others a second later for being poor in range. Now a node that does its part is not poor.

With both mended, `hot` has an `owner_skew` of **1.23**, no miss and no decision at all. (The run that showed the second fault was starved of processors: 3.3 cores
for 64 nodes, and a quarter of its turns failed. The later one ran at a raised priority.)

## Sessions

| `rebalance` | `turn_skew` | moves | missed |
|---|---|---|---|
| a node's load is the sum of its sessions' paces; relieved at 15% and 2 σ over the mean | 1.36 | 165 | 0 |
| plus its recent turns of sessions under 4 s old; relieved at 12% and 1.5 σ | **1.08** | 202 | 0 |
| the same, scaled, seeds 1 to 3 | 1.10, 1.17, 1.10 | 173 to 180 | 0 |

The first version's mean was 11.5 turns a second where the trace has 12.5. What it missed were the turns that new sessions make before they can be measured and moved,
and those all fall to the four hosts where sessions begin. It even refilled those hosts whenever they were empty for a moment. The thresholds changed in the
same step, so the gain is not apportioned.

On `turns` the imbalance is as large (skew 1.34), but the router names hosts and every move would be wasted. Waiting to see moves undone would cost
some transfers on the main job each time. An open that takes a session from another node shows such a router beforehand, and is counted for nothing.
Scaled `turns`, `coding` and `failover`, and `hot`, saw **no** session moved. Undone moves remain as the second sign, for routers that never change hosts.

## A long move

667 blocks of 2 MiB, with one more appended every 5 ms (`--example long_move`), seven times: the move took 372 to 678 ms, and 43 to 72 appends landed meanwhile.
The one that met the freeze waited 2.5 to 6.5 ms, its reopening at the new home included. That is **0.4% to 1.3%** of the move.

## Drains

A session that is partly evicted cannot be moved, since a move promises every block. Having the heir open it was written first and never run: an open
can recreate a session that was just freed. The heir now runs an ordinary move that is told how many blocks there are to be had.

`turns`, with each of its 8 hosts stopped by SIGTERM and restarted in turn (fault kind `stop`):

| | failed turns | missed blocks | takeovers |
|---|---|---|---|
| scaled by 16, then 1.5 times the memory | 0 | 0 | 0 |
| scaled by 16 | 0 | 2,748 (0.26%) | 0 |
| full size | 0 | 1,201 (0.11%) | 0 |

In the last two, whose logs were read, no node left anything behind. The misses are most likely evictions: the trace's router fills hosts to 85% and knows nothing of what they inherit.
Heirs that would still have a quarter of their memory to spare are now preferred, but no clean run shows that this helps: an earlier one without it missed 1,046 blocks.
The first attempts stopped hosts by the clock, 7 s apart, while a start took 10 s and more on this machine. Several hosts were then down at once, and turns failed.
The replayer now waits for each host to be back, as an operator must. The misses were [found and ended](rolling-restarts.md) later.

## The thresholds

| policy | acts when | does |
|---|---|---|
| `shards` | an owner serves 1.5 times the mean of directory requests, and 100 a second more | Gives its busiest shards to the least busy nodes, down to 1.2 times. Splits one that is too hot for any node, unless most of its load is one name or it has under 100 requests a second, and into no more parts than it takes to get under that. Bursts within one report are not counted |
| | a node owns less than 0.55 of a fair range and has little to do, or more than 2.3 | Passes shards from the richest to the poorest, splitting those that are too large. So a new or returned host has its share within about 4 s |
| `sessions` | a node has 12% more turns than the mean, more than chance explains, and at least 5 a second | Moves the sessions that best close the gap to the least busy node that has room. A moved session stays put for 10 s |
| `memory` | less than a sixteenth of a node is free or spare | Moves its idlest sessions and chains to nodes with capacity: see [below](../docs/policies.md#memory). Each node runs this by itself, so it is not in the log |
| `weights` | a node restarts | Loads the replicas that `tensorkeel rollout` declared there. Turned off, they wait until it is turned on |

`shards` must want something for two rounds, and `sessions` for three, before it gets it. Shards never merge.

**Moving a session helps only if the router follows it**, by sending turns to `cache.home(name)`, as [these do](../docs/routers.md). An engine whose session was moved gets `Moved`,
as after any open elsewhere. If the router chooses hosts itself, `sessions` stands still. It tells so from either of two signs: more than 2% of turns take
a session from another node, or a quarter of its recent moves were taken back before they had a turn. It begins with two moves a round, so a router that
never changes hosts sees a few needless moves every few minutes. Turn the policy off to be rid of those too.
