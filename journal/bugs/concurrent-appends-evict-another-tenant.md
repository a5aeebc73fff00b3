# Appends at once take more than their quota

**How it showed.** A tenant with 8 MiB appended 4 MiB to each of sixteen sessions together, and evicted another tenant's sessions.

**Found by.** An independent tester (a model).

**Cause.** A reservation counted against no quota until it was sealed.

**Fix.** A reservation keeps its `Allowance` until it is handed in or given up.

**Test.** `appends_at_once_take_no_more_than_their_quota` in `crates/simcluster/tests/stories/shares.rs`.

**Cost.** Appends that together exceed a quota get `Full`, and an unused reservation takes quota.
