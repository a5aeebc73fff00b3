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
