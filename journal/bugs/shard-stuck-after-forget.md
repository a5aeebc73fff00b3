# A shard stayed down after its hosts were forgotten

**Seen:** a whole group died. Its owner and one backup were forgotten, and the shard never began again. Nor did it with all three forgotten, while the first host on the ring was down.

**Found by.** The independent audit of the directory and sessions.

**Cause:** only a group's own members recovered it, or else the ring's first member if all were forgotten. Nobody stood in for either.

**Fix:** once the owner and a backup are forgotten, every member steps in, in the order of the ring and a lease apart (`Vacancies::review`). It waits for the third member as any recovery does.

**Test:** `a_shard_whose_owner_and_a_backup_are_forgotten_begins_again_whoever_else_is_down`.

**Cost:** during the 20 leases for which the third is waited for, up to 20 nodes ask it, and are not ready. One of them wins the swap.
