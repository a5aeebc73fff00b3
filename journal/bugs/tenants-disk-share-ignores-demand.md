# A tenant at its disk quota loses its new sessions before its idle ones

**How it showed.** When its traffic went to another engine, most new sessions left the drives within seconds.

**Found by.** An independent tester (a model).

**Cause.** Each node evicted in proportion to what it held, however recent that was.

**Fix.** Nodes report their bytes by how long they have been idle, from a sample. The idlest of the whole cluster go.

**Test.** `a_disk_quota_evicts_the_idlest_sessions_whichever_hosts_have_them` in `crates/simcluster/tests/stories/shares.rs`.

**Cost.** Each second a node samples the fragments of the tenants that are near their quotas.

**Wrong guesses.** That 32 spans of age are enough. Sessions of 40 and 60 s then counted alike, and 4 of the latest 30 were lost.
