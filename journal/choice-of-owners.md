# Which hosts own shards

**Problem.** Every host owned four shards, and every host watched all of them. Founding 400 hosts made 3 million watch events, and 1,152 did not start in 120 s.
Each host also beat with four peers, at 6 ms of processor a second. Rounds of marks, sweeps of hints and the collector all cost in proportion to the number of owners.

**Decision.** At most 128 members own shards. A cluster with no more members than that is as it was.

## How the set is chosen

| | why not |
|---|---|
| The first so many on the ring, or by rendezvous hash | One join in nine displaces an owner, at 128 of 1,152. Turnover would move shards all day |
| The oldest incarnations | A rolling restart would move every seat, and hosts that were racked together would have them all |
| A record of the elected, with an election | A second authority beside the shards' records, which can disagree with them |
| **Whoever the shards' records name as an owner** | Chosen. It needs no new protocol, and nodes that disagree cost at most a handover |

Sealing, staging and the swap are untouched. The set only steers who is asked to take a shard, and who is chosen as a backup.

- **Founders** are dealt to the racks in turn. The ranges of the first shards must be the same on every node, or they would overlap. So the limit is in the founding record, and not a setting of each node.
  A record without it keeps four ranges for each initial host, since the earlier release may have made some of them before it gave up.
- **Backups** come from the ring of owners. The whole ring was the alternative: a takeover would then refill the set by itself. But two joins or deaths in nine would change a group and copy a state, and three times as many hosts would beat.
  Other members stand in where too few owners answer, so the directory outlasts any run of deaths with the policy off.
- **A free seat** goes to the rack with the fewest. A drain and the `shards` policy use one function for that (`wanted_owners`), which also retires the surplus of an older cluster.

## The death of a host without shards

A takeover used to be the news of a death. The few hosts without shards were pinged by everybody, which would now be a million pings a second.

| | why not |
|---|---|
| etcd's leases | No record hangs on a lease here, and idle etcd would get a request from each host |
| The watcher tells everybody | It needs a link to each, and a way for late and deaf nodes to catch up. etcd's watch is that |
| **One owner watches, and marks the member's record** | Chosen. One write, and a new life or a `forget` clears it |

It took me a while to see that *deposed* could not stay as it was. It meant "has lost its last shard", and ended when the policy gave the node shards again.
In a large cluster a node that was only paused, or was retired, gets none back, and would have seemed dead for ever. So there only the mark counts.
Small clusters keep the old rule, which needs no etcd.

A ward that misses two pings asks three other owners before it says that it is not ready. Otherwise one dead owner, while etcd is down, would take all its wards out of service.
My first version asked before any shard existed, so asked nobody, and was not ready two seconds later. A story caught that.

## What was measured

`crates/cluster/examples/idle_fleet.rs` starts idle nodes without drives, with three etcd members beside them. One run each, on a quiet machine of 32 cores, with 128 owners.
The start's figures include the twelve seconds after it. Those of a join and a death are beyond the idle work.

| | 1,152, seats alone | 1,152, all changes | 2,400, all changes | goal at 2,400 |
|---|---|---|---|---|
| ready after | 16.4 s | 6.4 s | 73.9 s | 60 s |
| start: nodes' CPU-s | 287 | 68 | 596 | |
| start: watch events; writes | 4.3 million; 2,955 | 0.52 million; 1,547 | 5.0 million; 4,456 | |
| idle, ms a second on a node | 1.76 | 1.45 | 1.32 | 0.5 |
| descriptors, median | 54 | 22 | 28 | |
| a join, CPU-s | 2.8 | 3.9 | 7.2 | 2.6 |
| a death without a seat, CPU-s | 2.6 | 4.2 | 8.2 | 4.7 |
| an owner's death, CPU-s; writes | 29; 19 | 20; 21 | 38; 26 | 4.7 |

With every host an owner, 400 took 29 to 76 s and 6.2 ms a second each, 800 took 136 s, and 1,152 did not start. That decides for seats.
**It does not decide for 128.** I had no time to compare sizes under load, nor takeovers of large shards. 128 gives each of 64 racks two seats, keeps a host's links to owners at 128,
and leaves clusters of the sizes that have been tested most as they were.

The later changes were timed together. Each acts on another figure, so I attribute them as follows.

| change | gain |
|---|---|
| Initial hosts count the members, instead of watching each arrive | The start's events, by a factor of eight |
| A ward takes etcd's changes in batches | An owner's death, from 29 to 20 CPU-s. It also has a part in the start's time |
| A ward's loops share one wake-up | Idle, from 1.76 to 1.45 ms a second |
| Holders ping only the starting hosts near their stripes | Not measured alone. Descriptors with drives were 642 at 400 hosts |
| Standbys' candidates are kept | Not measured: `estuary`'s blocks are too small for offers |

A single join got dearer, from 2.8 to 3.9 CPU-s. One run each cannot tell whether that is noise, and I found no cause.

`estuary` now starts and runs to its end: 1,038,753 turns, none failed or wrong, no takeover, and 5,181 blocks missed. But the machine is saturated, so **the tail is 7.2 s** against a goal of 50 ms, and the median is 34 ms.
Nodes took 24.7 cores, which is 3.6 ms and 19.6 messages a turn.

## What still stands in the way

[A thousand hosts](a-thousand-hosts.md) follows these up.

- **`estuary`'s processor time is unexplained.** There are three leads. etcd got 524 requests a second and should get none: starved wards may have been marked and cleared again and again, and each mark costs the fleet about 3 CPU-s.
  Since that run, a ward that comes back is given twice as long, up to eight times. A story shows that, but its gain on `estuary` is not measured.
  Drives read 14.8 GiB and wrote 27 for 8.2 appended. And open sockets rose from 0.5 to 1.0 million, since a link stays once a session has moved over it.
  A profile on a shared, busy machine showed only that machine's load.
- **Every node still watches every change,** at about 3 ms each. It notes the change on its disk, saves its watermark, and passes over all members in `prefixes` and the drives' rounds.
  An owner's death is twenty such changes, since the policy refills the seat by splits and moves. Wards should follow the owners instead of etcd.
- **etcd is the limit at 2,400.** Nodes took 600 of 1,750 CPU-s in that run. Each lists all members twice, and calls that are late are sent again to another member.
- **An idle ward still wakes several times a second:** for its ping, the check of that link, and timers that were not aligned.
- **The coordinator has a link to every node.** With TLS, a busy node still completes the mesh once it has links to half of the members.
- A search of the drives still asks every member before a miss, and a takeover still tells every node that hints were lost.
