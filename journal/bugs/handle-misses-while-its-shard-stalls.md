# A handle whose copy had gone missed while its shard stalled

**How it showed.** A session had moved, and its former home had evicted the spare. While its shard could not answer, the old handle there missed every block: 46 of 46, and none of 194 in other shards. The home had them all.

**Found by.** The outside check of the promises, profile `snug`, seed 16012. The independent tester who ran a later one traced it.

**Cause.** Without a copy, the node asks the directory for the list, and waits at most 1 s. Only [a turn that falls back](fallback-believes-a-lagging-backup.md) asked the group's members.
With part of a copy it had the list, but only the directory could have told it of the new home.

**Fix.** The node then asks the members what they have applied (`sessions::records`). A copy takes only holders from that, which are hints. Without a copy the record gives the list, and does not become a copy.

A handle has no keys to compare, so the record must be later than all of its changes. A later epoch is not enough: a superseded handle may repeat a successor's replacement, and a backup that is behind still lists what was replaced. So all of these must hold:

| condition | rules out |
|---|---|
| The same incarnation, and a later epoch | a change in the handle's own epoch |
| The handle knows the fate of all its changes | a repeat that has landed unseen |
| The member is not behind the last repeat that this node saw in that range of slots | a repeat through this node |
| The record names this life of the node | a repeat through an earlier life |

Otherwise the blocks are missed as before. They also are if no member that answers has applied the move. No list is then known to be the handle's.

**Tests.** `a_handle_finds_its_blocks_at_their_new_home_while_its_shard_is_down`. `a_replacement_waits_for_a_backup_that_is_behind_so_that_its_handle_never_gets_the_old_blocks` guards the last two conditions.

**Cost.** One more channel. While a shard is down, a miss away from the session's home waits for two members, for up to 250 ms. What is fetched without a copy is not kept, and `resolve_early` waits for all of it.
