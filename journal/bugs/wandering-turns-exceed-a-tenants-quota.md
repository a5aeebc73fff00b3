# Wandering turns keep a tenant above its quota

**How it showed.** With turns on random hosts, a tenant stayed at up to three times its memory quota for as long as it was busy.

**Found by.** An independent tester (a model).

**Cause.** Each turn left a spare behind, and those went only by the least excess of six answers. Their room left out the sessions that had just arrived, which were nearly all.

**Fix.** In part. The room for spares is what all sessions leave. An engine's call first evicts the node's spares beyond it. Under 25 such turns a second about a third too much is left, which `known_issues/wandering-turns-exceed-a-tenants-quota.py` shows.

**Test.** `the_spares_that_wandering_turns_leave_behind_keep_to_the_quota` in `crates/simcluster/tests/stories/shares.rs`.

**Cost.** Beside a move, a tenant near its quota can lose spares that would have fitted.
