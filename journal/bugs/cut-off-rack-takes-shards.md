# A rack that was cut off kept shards

**How it showed.** One of three racks was cut off from the others, but not from etcd. It kept up to 8 of 36 shards, and the healthy hosts' opens of those failed.

**Found by.** The independent audit of racks, readiness, policies and the picker.

**Cause.** Its nodes regrouped with each other at once, and so raced the healthy racks for each swap.

**Fix.** A node that hears no other rack, while there are at least two others, starts no takeover or regrouping for 10 leases.
Only time in which its intents succeed counts, so that an outage of etcd does not use up the others' lead. It then goes on, since they may be dead.
A handover that was under way at the cut was still staged within the rack, and won its swap. It is now given up before that, and begun again by the sealed members.
Splits wait too.

**Two racks** are alike to both sides: each hears etcd and not the other, and nothing says where the engines' users are. A fixed winner would be
the wrong one half of the time, and would stall the real loss of that rack. So they still race, and each serves the shards that it gets: see `two-racks-race-for-shards`.

**Test.** `a_rack_that_reaches_only_the_store_leaves_every_shard_to_the_others_and_is_not_ready`, `a_rack_that_is_cut_off_amid_a_handover_does_not_finish_it_by_itself`, and `the_last_of_three_racks_goes_on_with_the_shards_that_it_owns`.

**Cost.** If all racks but one are lost at once, its shards return about 3 s later. Meanwhile each of its nodes writes an intent to etcd five times a lease.
