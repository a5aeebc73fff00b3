# A drain never ended if sessions on several hosts had the same blocks

**How it showed.** On seven hosts with ample room, a drain stayed at a few fragments, also with `--evict`.

**Found by.** An independent tester of the core, with a random workload.

**Cause.** The chunk was written under two stripes, so one host had a fragment of it for each session. Asking who has the chunk makes the asking session refer to all of its fragments, also on the draining host.
Each session then handed over only the one that it had listed before, so the two traded theirs in every pass.

**Fix.** If a session has gained references by its survey, it surveys again, and hands all of them over.

**Test.** `a_drain_ends_although_sessions_of_several_hosts_have_the_same_blocks`. It is a race, which was lost in 4 of 4 runs without the fix.

**Cost.** A second survey for such sessions during a drain.
