# A superseded handle missed the blocks that it had cut off itself

**How it showed.** A handle replaced 12 blocks by one, and the call was `Unconfirmed` but landed. After another open, it resolved that block and `missed` 11.
The session never had such a list. The bytes were right.

**Found by.** Not recorded.

**Cause.** A superseded handle was owed its own length, which does not follow an unconfirmed change.

**Fix.** `SessionCopy::len_of` bounds that by the last length of the epoch that truncated. The copy now keeps that length for its current epoch too,
since a notice that the session has left does not bring the directory's.

**Test.** `a_handle_does_not_miss_what_its_own_unconfirmed_change_has_cut_off`, and `a_handle_that_never_heard_of_its_truncate_is_not_given_its_successors_blocks`.

**Two siblings.** A successor's truncate displaced that length, so the handle missed its whole old one. And the bound was too low for a handle
that had since repeated its successor's append. The copy now keeps the length of one more epoch, which such a repeat raises.
The first test shows the one, and `a_handle_counts_the_blocks_of_its_successor_that_it_has_repeated` the other.

**Cost.** 24 bytes for each copy.

## The handle keeps the count

**How it showed.** What the copy knew went with it, or when a second later epoch truncated. A freed handle of one block missed 12.
A superseded handle also neither gave nor missed the blocks that its `Unconfirmed` change had added.

**Found by.** The first was left open by the fix above. An independent tester of that fix found the second.

**Cause.** Only the handle lasts for as long as it can be asked, and it was never told.

**Fix.** The node keeps an unconfirmed change open until its outcome is known. It now sends that outcome to the engine, as `Response::Landed`, however late.
The client keeps the length of the handle's blocks apart from the length at which it appends, and names the former in a resolve, a stream or `prefix_len`.
It also says whether every change is accounted for. If so, the copy's bound no longer lowers the count, which it did wrongly for a handle that had repeated its successor's append.
A call that was cancelled or interrupted is covered in the same way.

**Tests.** `a_handle_counts_an_unconfirmed_change_whatever_becomes_of_its_session`, `a_freed_handle_counts_a_change_whose_caller_was_interrupted`
and `a_handle_counts_what_it_has_repeated_after_its_host_has_restarted`.

**Cost.** Three of the engine's messages have a new field, and each append gets a second answer of a few bytes, usually in the same write as the first.
While a change is under way or unconfirmed, a resolve of that handle takes one more round trip to its node, so that no report lies unread.

## A handle that cannot know says so

**How it showed.** A handle of 12 blocks replaced them by one, and its node died before it heard of the landing. After a free, the handle missed 12. It counted in the same way if its shard was lost under the change.

**Cause.** The client counted a change of unknown fate as one that had not landed. The node reported a change whose shard was lost as one that had not landed, too.

No count is right. After a free, the run in which the change landed and that in which it did not leave the same state in every process.
To tell them apart the directory would have to keep a record of every epoch of every freed session, for as long as any engine might have its handle.
That argument had been taken to mean that no fix exists. It only means that the handle must not count.

| way to say so | against it |
|---|---|
| `missed` is `None` | `if blocks.missed:` reads that as "nothing missed", and `len(blocks) + blocks.missed` raises `TypeError`. Every Rust caller changes, for a case that few ever meet |
| Reading `missed` raises | An attribute fails long after the call, outside the caller's handler |
| A flag beside the count | Programs that do not know the flag still get a wrong count |
| The resolve gives `Unavailable` | Callers repeat that, and a freed handle never recovers |
| **The resolve gives `Moved`** | The handle's first blocks may be in memory, and are right. A caller now needs `limit=` to get them |

`Moved` is what the handle's next append would give, and its advice, to open the session again, is the cure.

**Fix.** The client keeps the fewest and the most blocks that the handle may have. While those differ it presents `Certainty::AtLeast`. The node refuses only if all of these hold:

- the caller asks for more than the fewest;
- the handle is not current, since a current copy has the length;
- the copy does not have the directory's record of the length at which that handle truncated.

A change that would leave the length as it is raises no doubt, and a later confirmed change ends it. `Response::Landed` has a third value, for a shard that was lost.

A turn counts its prompt and not its handle, so on `Moved` it goes on by its keys, which find a session's blocks too. Its append gets `Moved`, as before.
The adapters use only turns and reads, and their `Layer` already takes `Moved` for a miss.

A change whose fate is merely not reported yet is still counted as not landed. It is then concurrent with the resolve, as far as the handle can tell.

**Tests.** `a_freed_handle_gives_no_count_if_its_node_died_before_it_heard_of_a_change` replaces the script of the known issue. That script demanded the count 1, which is wrong in the run that cannot be told apart.
The end of `a_write_that_is_under_way_when_its_shard_is_lost_is_unconfirmed_and_does_not_run_again` has the lost shard.

**Cost.** None for a handle without such a change.

**An independent attempt.** The story `a_handle_never_miscounts_after_several_unconfirmed_changes` sends random changes over slow links, kills their node, and then moves, changes and frees the sessions while hosts die.
In 400 seeds of twelve handles none miscounted or gave another's block. Without the fix it fails within two seeds.
