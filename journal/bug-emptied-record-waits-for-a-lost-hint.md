# Emptied records were still listed after a minute (open)

**How it showed.** `the_promises_hold_under_faults_and_a_doctored_record_fails` failed once, at a load of 300 on 32 cores, with 146 tokens issued in 21 s.
At its end no host had a byte or a copy, but each shard's owner still had one or two entries. The record of the run was not kept.

**Cause.** Not traced. The likeliest is in [the collector](freeing-idle-records.md): a holder hints once that it has nothing left, and the owner keeps that only in memory.
If the message or the owner is lost, the next look comes when the record is ten minutes old. Before the collector, the home asked again by itself.

**No fix was tried.** Repeating the hint until it is answered would not cover a takeover just after it. A new owner that looks at every young record would, at the price of a burst.

**Cost.** A few hundred bytes for each record, until it is ten minutes old or its age has doubled. No block is served or lost by it.
