# Nearly full drives missed blocks after a drain

**How it showed.** `check --memory snug --disks large` missed blocks that it was owed, with seeds 22029 and 32011.

**Found by.** `tensorkeel check`.

**Cause.** There were several. A drain [evicted](drain-full-drives.md) and [doubled fragments](drain-doubles-fragments.md), and holders evicted while a host that had been drained was empty.
With those fixed, drives whose live contents took 82% still reached 96% and evicted while a host was drained. The rest was freed blocks: a holder looked for them only after an eighth of its drives had been written, and took at least a second over it.

**Fix.** Drives that are over three quarters full are swept without a pause, each time that a 64th of them has been written.

**Test.** `on_nearly_full_drives_a_round_waits_for_no_more_writes_than_one_eviction_makes_room_for`.
The outside checker's profile `snug-disks` had 20 misses without this, and none in two runs with it, in which every drain ended.

**Cost.** On warm drives, up to eight times as many questions to the directory, in bursts.

**Still open.** The seeds ran on a dev build, with a load of 100 to 500 on 32 cores. No run missed a block after a drain, and no drive evicted in those that logged it.
But the check undoes a drain after 5 s, and so few ended. Some runs therefore gave it 40 s.

| seed | runs | drains that ended | misses |
|---|---|---|---|
| 22029, before the sweep's fix | 1 | 0 of 5 | 1 |
| 32011, before it | 1 | 1 of 9 | 0 |
| 22029 | 5, three of them for 200 s | 2 of 22 | 1 |
| 32011 | 2 | 1 of 21 | 0 |
| 22029, with 40 s | 2 | 4 of 7 | 2 |
| 32011, with 40 s | 2 | 13 of 16 | 0 |

Each of the four misses was a search by keys during a SIGTERM that took between 0.4 and 0.9 s and ended early. Three were on the node that was stopping. After the fourth, the next search found all.
The likely cause is that a lookup waits 250 ms and a read of manifests 500 ms, however busy a peer that still answers is. Lookups that outlasted their limit were logged, but none was tied to a miss, and no fix was tried.

Two causes of such a miss were later shown in the simulator, and fixed. Neither is proved to be that of these runs.

- A search [asked a host that had just passed the session on](waiting-resolve-misses-a-handed-over-session.md), and did not look again.
- Manifests were given up after 500 ms, twice, although the bytes would have had 2 s. The second attempt now has 2 s too, and ends once enough fragments have come, so a hung holder no longer delays it.
  The test is `a_search_by_keys_waits_as_long_for_a_drive_as_a_read_by_name`.

With recorded groups, and before those two fixes, each seed ran once on a busy machine without a violation. Most runs had passed before too, so the issue stays open.
