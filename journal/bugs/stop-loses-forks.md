# A stop of the whole cluster lost recent forks

**How it showed.** Forks of chunks that were not written yet missed them after a clean stop, once their parents were freed.

**Found by.** The independent audit of disks, drains and memory.

**Cause.** The fork slept through its pauses while the holders exited. It then asked the directory, which had gone, and took no answer for a free.

**Fix.** A stop ends the pauses. A fork hears of its own free as the write queue does, and asks nobody. A holder that has written its last notes acknowledges no further reference.

**Test.** `forks_that_are_made_just_before_a_stop_of_the_whole_cluster_outlast_their_parents`.

**Cost.** None.
