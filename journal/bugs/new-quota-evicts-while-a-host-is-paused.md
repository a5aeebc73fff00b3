# A new quota evicts while a host is paused

**How it showed.** A quota of twice what a tenant held evicted most of its sessions, if the first shard's owner was paused.

**Found by.** An independent tester (a model).

**Cause.** Without an answer to its first report, a node trimmed to an equal part.

**Fix.** Without an answer it keeps what it holds, up to the whole quota.

**Test.** `a_new_quota_evicts_nothing_for_want_of_an_answer` in `crates/simcluster/tests/stories/shares.rs`.

**Cost.** A tenant can stay over a new quota until that owner answers.
