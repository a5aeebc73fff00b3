# Expiry lost sessions whose drives were intact

**How it showed.** Two of seven hosts were paused for longer than an `expire_after` of 10 s, and resumed. All 10 sessions that had fragments on both had been freed.

**Found by.** It was [an admitted fault](../admitted-faults.md). An independent tester (a model) showed it on real processes.

**Cause.** A drive group drops a host that has expired. The shard's owner then heard every node of the group, and took the chunks for lost.

**Fix.** A chunk of which some fragments are left is not lost while at least as many hosts have expired, and not been forgotten, as it lacks fragments (`store::disk::departed`).
A host that returns adds itself to the group, as before.

**Test.** `a_session_outlasts_the_expiry_of_more_holders_than_there_is_parity` and `a_session_that_needs_expired_holders_is_freed_once_those_are_forgotten`.

**Cost.** While any host is expired, an evicted session may stay listed until its last fragment is evicted too. An owner that finds such a chunk reads the expired hosts from etcd.
If that read fails, the session stays.

**Wrong guesses.** Not letting such hosts expire. Nothing records whether a repair came between two losses, so a fleet that changes quickly would keep its former members for good.

## When all of its holders expire

**Cause.** With no fragment left, the session looked like one that was evicted. Keeping all of those would fill the shards of any fleet with expired hosts.

**Fix.** The two differ in that a drive which evicts says so. Without that word, a record stays while as many hosts have expired as restore a chunk of its group, and while its shard is under half full (`Look::waits_for_expired`).

**Test.** `a_session_outlasts_the_expiry_of_all_its_holders`, `a_session_whose_holders_have_all_expired_is_freed_once_those_are_forgotten` and `a_record_waits_for_expired_hosts_until_the_drives_evict_it_or_its_shard_is_half_full`.

**Cost.** Nothing records which groups an expired host was in, and an owner keeps the drives' word only in memory. So beside that many expired hosts, a record also lingers if its chunks never reached the drives, or if its shard changed owners between the eviction and the free.

An owner reads the expired hosts anew before each such free, at most once a second for all of them. Without etcd those frees wait. Frees of what the drives have evicted whole do not.

**Wrong guess.** Keeping that list until a group's epoch rises, as before. A group whose founder has expired is deleted once no member has a fragment, and then has no epoch. The story found that.

**What is left.** A shard that is half full frees such sessions as before.
By reading, an owner that first looks at the session between the hosts' return and the opening of their drives frees it too.
