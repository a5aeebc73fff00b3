# After one rack had restarted, shards did not outlast the loss of the other

**How it showed.** Two racks had four hosts each, and there were four seats. One rack was restarted in order, and later the other lost power. Sessions at home in the first were lost.

**Found by.** An independent tester (a model).

**Cause.** The seats settled as 3 and 1. An owner sought other racks only among the next 16 hosts with a seat, and then preferred its own rack to any host without one.

**Fix.** An owner seeks other racks among all hosts with a seat, and then among those without, before it takes a backup in its own.
The horizon remains only where the other racks have fewer hosts than an eighth of the seats, since each would back up too many owners.

**Test.** `shards_outlast_one_rack_after_the_other_has_been_restarted` in the stories. For 128 seats, `every_owner_prefers_the_other_of_two_equal_racks_however_the_seats_are_dealt`.

**Cost.** While the other racks have fewer than two seats, a host without one is a backup, and its stop changes groups.
