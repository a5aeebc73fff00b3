# Nearly full drives missed blocks after a drain

**How it showed.** `check --memory snug --disks large` missed blocks that it was owed, with seeds 22029 and 32011.

**Cause.** There were several. A drain [evicted](bug-drain-full-drives.md) and [doubled fragments](bug-drain-doubles-fragments.md), and holders evicted while a host that had been drained was empty.
With those fixed, drives whose live contents took 82% still reached 96% and evicted while a host was drained. The rest was freed blocks: a holder looked for them only after an eighth of its drives had been written, and took at least a second over it.

**Fix.** Drives that are over three quarters full are swept without a pause, each time that a 64th of them has been written.

**Test.** `on_nearly_full_drives_a_round_waits_for_no_more_writes_than_one_eviction_makes_room_for`.

**Cost.** On warm drives, up to eight times as many questions to the directory, in bursts.
