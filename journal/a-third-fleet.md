# Estuary on separate machines, at the round's end

## The question

Since [the second fleet](a-second-fleet.md) came [the sparse index](sparse-index.md), [back-off from dead hosts](backing-off-from-the-dead.md), [merging](merging.md) and a cheaper walk in eviction. None has run at full size.

With 1,152 hosts and defaults: how far is the tail from two bare round trips in three runs, with sessions and by keys? Do turns still fail when an eighth of the racks die, and why? Does a planned stop cost a miss?
Which messages, dials and waits should be cut next? Does a record of clients' calls under faults keep the promises at this size?

The job fills one machine, so only separate ones can tell. The smallest cluster that compares with the earlier runs is theirs: 128 machines of 4 cores with nine nodes each, and three of 2 cores for etcd.
