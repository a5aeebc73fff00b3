# A drive that is being opened stalls all writes

**How it showed.** One of five hosts is restarted, and each read of its drive takes 2 s. Of 510 sessions that three other hosts append meanwhile, 182 are missed.

**Found by.** An independent tester (a model), on real processes.

**Cause.** `Health::is_unable` is false for a holder that is opening. That keeps each write waiting, the writer waits up to 10 s for all holders, and a node has only four batches under way.

**Fix.** A batch is cut without the holders that have said that they are opening, if it then has parity. A write that is under way to such a holder is given up in the same case.
Otherwise it waits as before, as it must when a whole cluster starts.

**Test.** `a_host_that_is_opening_its_drive_holds_up_no_write`. A first version slowed each call by up to 3 s, and showed nothing: that drive counted as hung.

**Cost.** Chunks from that time are narrower, and are cut anew afterwards, as if the host had still been down.
