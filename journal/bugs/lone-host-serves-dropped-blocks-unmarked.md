# One of two hosts served dropped blocks without a mark

**How it showed.** In a cluster of two, a host that was cut off served dropped blocks as confirmed.

**Found by.** An independent tester (a model).

**Cause.** `Directory::hears_nobody` asked whether the node lacks a backup that it needs, and one of two hosts may be alone.

**Fix.** A host that hears no other also marks its hits while any shard has a member on another host, which may have confirmed a drop.

**Test.** `one_of_two_hosts_marks_what_it_serves_while_the_other_may_have_dropped_it`.

**Cost.** After the death of one of two hosts, turns miss put blocks until the survivor has every shard. Without etcd it cannot take them. While the two are cut from each other and each keeps some shards, turns on both miss put blocks.

**Wrong guesses.** That every host which hears no other must mark. The survivor of two would then give turns no put block.
