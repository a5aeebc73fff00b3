# How a replay is scored

A benchmark that leaves a choice will be read in its own favour. So each figure and each choice was fixed, as follows.

## The report

| field | meaning |
|---|---|
| **`tail_ms`** | The mean wait of the slowest 1% of turns. p99 would not see one dead host in 400 |
| `p50_ms`, `p99_ms`, `p999_ms`, `max_ms`, `turns`, `failed_turns`, `replayer_lag_ms` | The rest of the picture |
| `fallback_turns`, `unsaved_turns` | Turns that went on by their keys because their shard was down, and those of them whose new blocks could not be put. The next turn misses those |
| `shed_turns` | Turns that went on without a call that was [shed](../docs/overload.md), or with only the local part of their prefix. They store nothing, so the next turn misses their blocks |
| `wrong_blocks`, `miss_ratio`, `hit_ratio` | Wrong answers; missed over expected blocks; found over all asked |
| `floor_ms` | On capped links, `tail_ms` if a turn waited only for the wire time of blocks that its host never held |
| `bystander_tail_ms`, `bystander_max_ms`, `bystander_missed_blocks` | For turns whose host, and every host that their session has been on, met no fault |
| `created_per_s`, `freed_per_s`, `live_blocks` | Churn achieved |
| `overhead_bytes_per_block`, `cpu_cores`, `sent_bytes` | All nodes' memory outside the arenas over live blocks; their CPU; their traffic |
| `node_us_per_turn`, `messages_per_turn` | All nodes' processor time and control messages in the timed part, over the turns |
| `payload_cores_at_full_size` | The mean host's processor time outside its control thread, as cores, times 2 MiB over `block_bytes`. Scaled-down traces make packing look free, so quote this beside their tails |
| `load_skew`, `trace_load_skew` | A host's load is the blocks of the contexts that it served in 3 s. This is the busiest host's over the mean, averaged over the run by load: as routed, and as the trace has it. A figure with the picker counts only within 1.05 times the trace's |
| `router`, `hint_ms` | As they were set. The picker sees names, prompts' prefixes and the turns under way, and nothing of later turns |
| `appended_bytes`, `disk_written_bytes`, `disk_read_bytes` | What engines stored, and what all hosts wrote to and read from their cache files. All three include set-up |
| `metadata_requests_per_s`, `takeovers` | Load on etcd, and changes of owner that nobody planned, in the timed part |
| `owner_skew`, `turn_skew` | The busiest host's directory requests, and its turns, over the mean, in the second half |
| `groups` | If hosts met faults. A shard is *stranded* while its owner and a backup are down together. For the others, `sealable_bystander_max_ms` and `regroup_max_s`, the longest without three live members. For the stranded, `stranded_call_max_ms`, the longest call without an answer or an error, and `recovery_max_s`, from their hosts' return |
| `rollouts` | For each `load`: `seconds` until its last healthy host has everything, `floor_seconds` (model bytes over link rate), `source_copies` (the most that any host sent, in models), `since_publish_seconds` (from its publish's `t`), `publish_sent_bytes` (what the writers had to give), and `tail_ms_before` and `tail_ms_during` |

**Capacity** is the highest `--load` at which `tail_ms` is at most 500 and `miss_ratio` at most 0.001.

`ray_broadcast.py` times Ray's broadcast of the model in an uncapped trace, for comparison with `rollout-large`.

## How the replayer reads the rules

Where a rule leaves a choice, it takes the one that is harder on the layer.

- A block counts as one that the engine had only once it has *resolved* it there. So the blocks that a turn appends are checked on the
  clock in the next turn, and then byte for byte. Each turn or request of set-up ends by resolving and comparing all its blocks.
- A request has no session, so its engine has a block if it has resolved that version at that address before. One that came back from a disk or a peer is new again.
- A request's block is right if it was put under its key, and its put was not answered with another's version.
- A key is created and live once, however often it is stored. `appended_bytes` counts every block that was acknowledged, and no weights.
- Requests do not wait for each other, even those of one `route`. A request at `"home"` goes where the last of its route went.
- A turn that rewinds resolves all of its session too, if that ends in state.
- The bf16 and fp8 values are picked at random from 65,536 draws.
- Context first, then the append: the two never overlap. Looking up `"home"` is on the clock. `keep` and the append are one commit.
- A fault's time runs from when it has taken hold, and it ends when the restart begins. Turns then wait for the node to come up, also for a new one.
  The timed part ends with its last event, whatever faults or moves are still under way.
- A turn is a bystander unless one of its session's hosts has been hit *by the time that it finishes*.
- A session that is longer than any write can have made it counts its excess as wrong blocks. One that is shorter has missed them.
- The slowest 1% is rounded down. `replayer_lag_ms` is the mean of the latest 1% of starts, and every wait includes its own lag.
- Overhead is every node's heap, stacks, page tables and shared index, and the binary once. A shared prompt is live once.

The report also has `tail_phases` (where the slowest 1% spent their time), `errors` (what calls returned before they were retried),
`incidents` (nodes that crashed by themselves, or whose cache files ended up larger than the trace allows), `replayer_cpu_cores` (copying and hashing new blocks happen in the client) and counts of moves.
`--turns-file` writes the phases of every turn.

The peers' replayer, `replay_peer.py`, is kinder: an engine keeps a free copy of what it last served, appended blocks included, and nothing is
compared after the clock. `compare.py` runs every contender in a network namespace whose loopback uses cubic, which doubles the peers' rate.

A `load` is timed from its `t`, or from when its model was saved, until the last healthy host's engine has compared a word in each 4 KiB.
With `parts`, the shards are cut into so many runs, and the i-th host takes run i modulo `parts`. It begins at `t`, and ends only once the version is saved. Shares cannot replay that, `writers` or `base`.
Every byte is compared after that, and a wrong shard counts as a wrong block. `source_copies` includes what a host sent for turns meanwhile.
