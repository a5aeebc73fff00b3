# Estuary on separate machines, with detours mended

## The question

At 98f251a8, 1,152 hosts on 128 machines [collapsed without any fault](the-main-job.md#separate-machines-at-98f251a8). The [mends](slow-machines.md) have run only in simulation, and on one machine, which the job fills.

With defaults, drives and chunks of a real host's count: does the fleet stay up beside slow machines, how far is its tail from two bare round trips, what do the slowest turns wait for,
what does upkeep cost at this size, and what happens when an eighth of the racks die?

The smallest cluster that answers it is that of the earlier run, with which it must compare: 128 machines of 4 cores with nine nodes each, and three of 2 cores for etcd.
It is borrowed twice: first for the calm runs, whose findings guide the mends, and then for those mends and the dying racks.
