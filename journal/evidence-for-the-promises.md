# Evidence for the promises

The campaigns of the simulator, of `tensorkeel check` and of the fuzzers, in order.

## Evidence from simulation

The simulator runs the node's own decisions about shards, copies, appends, moves, chains, memory and disks; `journal/simulator.md` says what it leaves out.

- **Seeds 0 to 99,999, no violation** once the bugs that they had found were fixed: 1 to 400 nodes, 1,047 simulated hours, 17.4 million successful calls, and 3.5 million faults and forced handovers, besides
  lost, duplicated and reordered packets. Each of the 69 counted interleavings occurred at least 377 times. (`cargo run --release -p tensorkeel-sim -- campaign`)
- **100,000 new seeds, one violation** (c947513, `campaign --from 1000000`, seed 1092131). A shard was lost while an `open` was under way, and the caller was given
  the lost generation's late reply although the call had run again in the new one. No wrong byte came of it. With the fix (8fee6b2) the same
  100,000 seeds show no violation. No further new ones have been run.
- Since then the simulator has gained drains, retention and put blocks, so a seed no longer gives the same run. It found a record that outlived its dead holder. With that
  fixed, **60,000 new seeds show no violation** (a379174, `campaign --from 100000 --seeds 60000`): 633 simulated hours, 10.2 million calls and 2.1 million faults.
  Nor do 10,000 more, with racks as well (b16a040, `campaign --from 300000 --seeds 10000`).
- **600,000 more, the last 100,000 at d72e437**: two failed by a mistake of the simulator's own, and none of the 400,000 after its correction ([the journal](earlier-checks.md)).
- **With chains and disks, 38,000 seeds show no violation.** Of 15,000 seeds of residency on real arenas (f79e558, `campaign --memory --from 4000000`), one evicted an only copy while a session could have moved.
- **Thirteen exhaustive models, no violation.** The largest has a takeover, a move, an append and a free at once, in 66.9 million states. (`... -- explore`)
- Each safeguard, turned off, makes a checker report a violation. The bugs that were found are in `journal/bugs-found-by-simulation.md` and `journal/saving-the-directory.md`.

## Evidence from real clusters

`tensorkeel check` runs load and faults on five nodes and three etcd members; [checks.md](../docs/checks.md) lists each guarantee with its check. [The runs on the final code](runs-of-the-checks.md#the-last-long-runs)
are there too. These are all the earlier campaigns, in order, each on one overloaded machine. The first two were not clean. Those after their fixes had new seeds and no violation, and from the
fourth on the checker is stricter. On 8fee6b2, that makes **20 runs, 92 minutes, 10.8 million operations and 2,517 faults**.

| commit | command | run time | operations | faults | tokens | violations |
|---|---|---|---|---|---|---|
| 3157f39 | `tools/campaign 1001 20 330 20 2500` | 6,983 s | 12,216,047 | 1,872 | 22,208 | 3: two were the checker's mistake, and one was an engine ended by a SIGHUP of unknown origin |
| 663d596 | `tools/campaign 1001 20 320 20 2500` | 6,524 s | 7,519,269 | 2,382 | 30,672 | 2: a stopping host moved a session that had another home by then. Fixed |
| 25261ab | `tools/campaign 2001 10 200 10 2500` | 2,042 s | 3,863,356 | 1,007 | 10,969 | 0 |
| 0c8e7f8, before a rebase | `tools/campaign 2101 8 180 8 2500 --secure` | 1,476 s | 2,768,248 | 727 | 8,809 | 0 |
| 898519c | `tools/campaign 2201 14 400 14 4000` | 5,651 s | 16,615,126 | 2,913 | 33,969 | 0 |
| c947513 | `tools/campaign 3001 10 360 10 3000` | 3,636 s | 8,141,460 | 1,758 | 21,286 | 0 |
| c947513 | `tools/campaign 3011 10 360 10 3000 --secure` | 3,646 s | 8,071,911 | 1,770 | 20,881 | 0 |
| 8fee6b2 | `tools/campaign 4001 10 270 10 3000` | 2,764 s | 5,465,811 | 1,232 | 14,728 | 0 |
| 8fee6b2 | `tools/campaign 4011 10 270 10 3000 --secure` | 2,787 s | 5,318,187 | 1,285 | 15,544 | 0 |

`journal/bugs-found-by-checking.md` has every violation so far, with its cause.

## Evidence from fuzzing

`make fuzz` fails on a panic, a hang of a minute, one allocation of over 32 MiB, or 2 GiB in use. After three fixes (`journal/bugs-found-by-fuzzing.md`), each
target ran for ten minutes on one core without a failure, and all but `streams` for ten more, in which none used over 213 MiB.

| target | what gets the input | inputs |
|---|---|---|
| `handshakes` | a real node's port for peers and socket for engines | 1.6 million |
| `links` | its every channel, from a peer that has been let in | 1.1 million |
| `streams` | its stream services | 0.4 million |
| `engine` | its socket for engines, after the greeting | 1.0 million |
| `publisher` | its socket for publishers | 0.6 million |
| `directory` | three `Directory`s: messages, and records of members and shards | 1.3 million |
| `machines` | `ShardState` and `apply`, a node's copies, the fan-out's tracker and replica | 8.2 million |
| `files` | in turn: manifests, safetensors headers, the shared index, etcd's records, backups, a node's files, answers to clients | 10.5 million |
| `packing` | the bf16 decoder, and the round trip through the encoder | 0.9 million, in two minutes |

A later run of `streams` ended once without a message. The likely cause is `SIGPIPE`, which a node ignores and the fuzzer then did not; six attempts did not repeat it.

## After turns, streams and limits

Earlier runs showed a view that changed as its node exited, and freed bytes that stayed on a damaged disk. Both are fixed. None has shown a wrong list of blocks, a freed block that came back or a lost version of weights.
[The journal](bugs-found-by-checking.md#turns-streams-and-limits) has every run and what it found.

**`--memory roomy` can report a miss that is allowed**: that of an old handle whose shard was lost.

**`--memory snug` often fails, with disks too.** Five of the last six runs missed 17 to 58 of about 25,000 owed hits. [Several causes](shedding.md#the-evictions-of-a-snug-host) have been removed, and this one is not known.

| `tensorkeel check` | run time | operations | faults | violations |
|---|---|---|---|---|
| `--secure --seed 21610 --rate 2000` | 174 s | 337,283 | 102 | 0 |
| `--node-arg=--link-rate=20MB --seed 21611 --rate 1500` | 173 s | 258,825 | 126 | 0 |
| `--memory roomy --node-arg=--link-rate=20MB --seed 21413 --rate 500` | 212 s | 176,912 | 69 | 0 of 20,437 owed hits |
| `--disks large --seed 21616 --rate 1500` | 124 s | 193,993 | 67 | 0 |
| `--memory snug --seed 21415 --rate 300` | 212 s | 131,260 | 141 | **33** of 26,664 |

Those ran on machines of eight cores, in the development profile. The snug one is of a slightly older build.
