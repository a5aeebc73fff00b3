# Saved copies stayed in one rack

**Seen:** a rack returned but for two hosts. After 90 s, 20 of 60 versions still had both copies in the other, and `unsettled_shards` was 0.

**Found by.** The independent audit of racks, readiness, policies and the picker.

**Cause:** the two dead hosts came first in a fixed order. Once both had failed, the rack was taken to be down, and when that ran out the same two were tried.

**Fix:** [nodes that have failed are tried last](crash-loop-blocks-repair.md). While copies share a rack, their holders also ping 16 nodes of the other racks in each round, in turn.
One that answers is chosen however its neighbours fare. Copies that could be moved apart count as unsettled.

**Tests:** `copies_move_apart_when_one_host_of_the_other_rack_is_back`, `a_host_that_answers_gets_its_copy_although_its_neighbours_are_down`.

**Cost:** up to 16 more pings every 5 s from each holder, while its copies share a rack. At that pace a single host that is back among over 190 dead ones can take more than a minute to find.
