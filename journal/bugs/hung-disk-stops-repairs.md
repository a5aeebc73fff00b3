# A hung disk counted as a copy, and stopped other hosts' repairs

**Seen:** a holder's disk hung while its node ran on. Its copy still counted. A healthy host that asked it for a receipt never repaired anything again, and its own engines could not load the version.

**Found by.** The independent audit of saved weights.

**Cause:** pings did not depend on the disk. A wait for a placement group's lock was reported as progress. A repairer waited for all its jobs before it did anything else. A load from the own disk had no timeout.

**Fix:** `disk::calls` times every call to the file system, and each holder probes its disk with its pings. After 10 to 20 s in one call the node fails pings and refuses orders, and its drain does not wait for
files that others have replaced. A wait for a lock is no progress while the disk stalls. Jobs and pings run beside the repairer's loop. A load reads on a thread that holds nothing of the arena, and gives it up after 2.5 s.

**Tests:** `a_hung_disk_is_replaced_and_keeps_neither_its_engines_nor_its_drain_waiting`.

**Cost:** a load from the own disk copies each chunk once more, and has two threads for each lane. A holder reads one page every 5 s. A disk whose `fsync` takes that long is passed over. Protocol: a ping's answer says whether the disk works.

**Found afterwards.** `explain` and the overview still counted the copy on a hung disk. A node's vitals now come with whether its disk works:
`the_copy_on_a_disk_that_nobody_reads_is_not_reported_for_as_long_as_it_hangs`.
By reading, a job that ran while its upload was saved could end the suspicion of a placement group that had lost a file. That suspicion now begins after the job. No test shows this.
