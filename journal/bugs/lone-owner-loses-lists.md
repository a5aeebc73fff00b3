# An owner went on alone, and its crash lost lists

**Seen:** an owner was cut off from its peers but not from etcd, for as little as 0.8 s, or a firewall rejected its connections. It issued groups without backups.
Its next crash lost its shards, although both former backups had never stopped.

**Found by.** The independent audit of known defects and the checkers' excuses. Also the independent audit of the directory and sessions, and the outside check of the promises.

**Cause:** whether a node could do without a backup was judged by what it heard. A refused connection counted as a process that had ended, and nodes were counted instead of hosts.

**Fix:** only the members' records count (`group::may_be_alone`). On more than two host labels nothing is staged without a backup, unless every member on another host drains.
Such a node no longer stops at 16 candidates: it goes round the ring until one answers.

**Tests:** `an_owner_that_its_peers_reject_does_not_go_on_alone`, `the_last_of_three_hosts_goes_on_alone_only_once_the_others_are_forgotten`, `an_owner_finds_a_backup_however_many_of_its_successors_are_down`.
The simulator checks `BackedUp` at each step. The judge of `check` rejects such a group, and a lost shard whose owner had not died.

**Cost:** availability. The last survivor of three or more hosts confirms nothing until another is back, or all but one of the others are forgotten. After a stop of the whole cluster a shard needs two hosts.
A drain cannot end while the only host that could take its seat is down. A node judges by the records that it has seen, so a host that has just joined may not count yet.
