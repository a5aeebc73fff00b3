# Saved shards were given up although every disk was intact

**Seen:** all nodes exited on SIGTERM. One was started and at once stopped again, another was started, and the rest came 12 s later. A third of the sessions were gone.

**Found by.** The independent audit of the directory and sessions.

**Cause:** the 20 leases for which a recovery waits began once the owner and a backup were proved dead. A mere join proves that. The owner had never said that it had nothing.

**Fix:** they begin only once the owner and a backup have each answered that they have nothing, or are forgotten (`Recovery::is_in_vain`).

**Tests:** `an_owner_that_has_only_joined_is_waited_for_until_it_says_what_it_has` and `a_backup_that_has_its_own_checkpoint_waits_for_the_other_however_long`.
The simulator used to excuse any loss after 20 leases. It now excuses none if the owner's disk or both backups' are kept. If one backup alone has the owner's checkpoint, that must have been out of reach.

**Cost:** availability. Such a shard is down until the member returns or is forgotten, where it used to begin empty after 6 s.
