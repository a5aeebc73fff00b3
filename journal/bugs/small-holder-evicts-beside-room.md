# A holder with small drives evicted although others had room

**How it showed.** A group's holders get equal shares, and every host was in as many groups as any other. So the smallest drives evicted first, and their chunks lost parity. Two small hosts in one group of 3+1 lost the chunks.

**Found by.** The author of [recorded groups](../drive-groups.md), as something that they gave up.

| option | |
|---|---|
| Replace a holder that is full | It leaves all its groups, is then empty, and is taken back. Each turn copies all that it has. Not built |
| Take part in a group with a chance of its size over the usual size | That needs a usual size on which planners agree, and eight draws vary too much. Not built |
| **Divide a host's distance on the ring by its size** | It has no state and no threshold. Equal hosts get the groups that they had, and nobody pings further |

**Fix.** A pong has the size of the drives. With 6+2, a host with 5, 25, 50, 75 and 95% of the others' size is in 0, 2, 4, 6 and 8 groups. A planner remembers a size across that host's restart, so a restart moves nothing.

**Test.** `a_host_is_in_as_many_groups_as_the_size_of_its_drives_is_worth` and `hosts_with_small_drives_evict_nothing_while_the_others_have_room`.

**Limits.** With no more hosts than fragments, every host is in every group. A planner looks further only until it has enough hosts of the largest size that it has seen, so a few large hosts among many small ones stay partly empty.
What is written before a new cluster has recorded its groups goes by equal sizes. The story's first form did that, and lost 10 of 192 fragments. A node is not ready by then.
