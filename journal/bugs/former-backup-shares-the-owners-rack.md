# The loss of one rack lost a large shard that had just changed hands

**How it showed.** In the simulator, with two racks. A large shard was taken over, or adopted by a host in its owner's rack, and acknowledged an append. The new owner's rack lost power, and the shard began again empty.

**Found by.** The simulator.

**Cause.** [To spare a copy](large-shard-takeover-takes-seconds.md), a successor kept a former member as its second backup, even one in its own rack. The only member elsewhere was bare.
That lasted for a copy and a second handover, and so for any outage of etcd that began meanwhile.

**Fix.** A former member in the successor's rack displaces no backup in another. One of those is then staged with the cut.

**Test.** `a_rack_can_be_lost_as_soon_as_a_successor_acknowledges_an_append` in the simulator. It replaces the test that demanded the former backup.

**Cost.** Availability: where both backups were in one rack, and the successor's own backups are new, a takeover waits for one copy of the state. It used to be three.

**Why that wait stays.** After the owner's death only one rack has the state. An append that is to outlast that rack needs the state in another first. `a_takeover_in_one_of_two_racks_waits_for_no_copy` is expected to fail.
With three racks or more, choosing the two backups from different racks would avoid it. That was not tried.
