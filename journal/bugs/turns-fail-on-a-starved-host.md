# Turns failed, and lost a block, on a starved host

**How it showed.** With eight copies on one core, `turns_that_need_more_than_the_memory_together_all_finish` failed 24 of 24 times. With more, it also got "no room", or missed a session's last block.
A throwaway log of each refusal, survey and eviction showed the last three causes below.

**Found by.** The project's own tests. Who ran them is not recorded.

| cause | fix |
|---|---|
| The test's fetches need 2.3 s at best, and a turn was refused after 4.5 s although the queue was moving | Without a fetch limit it waits for half of its timeout |
| A ticket that had waited for 4 s forgot that it would fetch, so views lapsed after 1 s in its favour. This is by reading | It remembers |
| What a move was sending was pinned for longer than the 200 ms that a reservation waited. This is by reading too | It waits for moves, and for turns in flight, for up to 4 s |
| Views that were kept for 5 s lapsed, and four more fetches took the room for their appends | Fetches that do not fit beside lapsed views go one at a time |
| **The miss.** A block that has just been appended is not in its turn's view. The view kept the session from moving, so that block was evicted while peers were empty | The first such eviction waits for up to 4 s, and asks again |
| The wait for turns used up the time in which sessions could have moved | That time begins when the turns have ended |

**Tests.** `a_turn_waits_for_a_long_fetch_although_other_turns_end`, `a_fetch_that_waits_only_for_memory_still_keeps_a_view_counting`,
`fetches_that_do_not_fit_beside_kept_views_go_one_at_a_time` and `what_a_turn_has_just_appended_waits_to_move_with_its_session`.

**What remains.** With eight copies on a core none of 24 runs failed after the first three fixes. With all of them and eleven copies, none of 33 failed on one core, but most did on a busier one, where a run took 40 s instead of 3.
There turns outwait half of their timeout, or views are kept for over 10 s. A view that is kept for over 4 s after its append can still lose that block.
`resolves_by_keys_wait_for_each_other_with_nothing_pinned_and_miss_nothing` had been seen to fail once. It passed 60 of 60 runs before these fixes, with up to 24 copies on one core, so its cause is unknown.

**Cost.** `Full` comes later: after half of the timeout for admission, and after up to 4 s for a reservation, which may then wait for moves until 5 s have passed in all.
The bound of 5 s on a wait for memory used to cover admission too. It now covers reservations only.

**Bugs of the fix.** The renewed wait let one reservation wait for 8 s. It now ends after 5 s in all: `a_wait_for_turns_is_followed_by_one_for_moves_and_both_end_in_time`.
What lapsed views pin was measured only during a shortage, and stood until the last of them was released. Views that share their blocks so kept fetches out of memory that had long been free.
It is now measured each second while turns wait, which is one pass over the table: `kept_views_that_share_their_blocks_keep_no_fetch_out_once_memory_is_unpinned`.
