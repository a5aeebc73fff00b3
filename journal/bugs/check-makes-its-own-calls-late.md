# The check made its own calls seem late

**How it showed.** In three of about sixty runs in an emulated guest, calls "went on long after their timeout". Twice they were a crowd's reads, which began together and ended seconds apart.
Once they were frees in the finale, beside its reads of large sessions.

**Found by.** Runs of `tensorkeel check` in an emulated guest.

**Cause.** A crowd's reads share one task. Each compared its 14 MiB there, which by those gaps took 4 s in the guest, and the others could not note their end meanwhile.
The finale's reads and frees share a task too. It stood still for up to 3 s after each large read.
The watcher of the caller's stalls runs on another thread, and saw only part of that.

**Fix.** A view of 256 KiB or more is compared on a thread of its own. No rule or limit has changed.

**Test.** `a_large_view_is_compared_without_holding_up_its_task` in `run::contents`.

**Cost.** None to the system.
