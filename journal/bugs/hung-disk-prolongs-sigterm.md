# A hung disk prolongs SIGTERM

**How it showed.** Writes and syncs in one host's data directory hang. It exits 32 s after SIGTERM, where `docs/policies.md` promises 25 s and Kubernetes allows 30 s.

**Found by.** An independent tester (a model), on real processes.

**Cause.** `Disks::caught_up`, `Checkpoints::save` and `Disks::close_after` each have a limit of their own, and those add up.

**Fix.** The limit for saving the directory counts from the signal, and is 21 s. After a longer handover the write still gets 5 s, or half a second if there is no shard to save.

**Test.** `a_disk_that_has_just_hung_keeps_no_stop_past_its_time`, which took 32 s without the fix.

**Cost.** A disk that is very slow has less time for the directory after a long handover.

**Left, by reading.** The last steps keep their least times, since they save data. So a handover that itself takes about 20 s or more, with a disk that hangs, still ends some seconds after the 25.
