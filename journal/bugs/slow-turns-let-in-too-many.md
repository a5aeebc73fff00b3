# Slow turns let in more turns than memory could hold

**How it showed.** On a loaded machine, `turns_that_need_more_than_the_memory_together_all_finish` failed now and then with `there is no room here for session`. The build before protocol 9's fixes fails in the same way.

**Found by.** The project's own tests. Who ran them is not recorded.

**Cause.** A ticket lapsed a second after its fetch unless a reservation had already been held up, although its view still pinned the memory. More fetches were let in, and took the room
for appends. Five views of 6 MiB and a sixth fetch filled 32 MiB, so no turn could end, and after 200 ms the fetch or an append was refused. All four refusals that were traced followed two lapses.

**Fix.** Before a ticket lapses, residency checks that the fetches which wait, and the room for appends, fit beside what is pinned. If not, the lapse is put off, up to the existing limit of 5 s.

**Test.** `a_view_counts_for_longer_if_the_fetch_that_waits_would_leave_no_room_for_appends`. With six copies of the cluster test on two cores of a loaded machine, 3 of 48 runs failed before and none of 48 after.

**What remained** is in [the sequel](turns-fail-on-a-starved-host.md).

**Cost.** A fetch that does not fit beside a newly kept view waits for up to 4.5 s instead of 1 s, and then gets `Full` if other turns have ended meanwhile.
