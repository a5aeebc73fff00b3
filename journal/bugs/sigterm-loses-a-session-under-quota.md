# SIGTERM loses a session of a tenant within its quota

**How it showed.** A session of 40 MiB could not be handed over under a quota of 64, beside four empty hosts. Its turn on another host got `Full`.

**Found by.** An independent tester (a model).

**Cause.** The source's copy and the target's both counted, and the source lets go only once the target has all.

**Fix.** A session that is moved or opened elsewhere brings its room along (`store::memory::shares`). Its target leaves it out of its reports until the source's last report has expired.

**Test.** `a_stop_hands_over_a_session_of_more_than_half_of_its_tenants_quota` and `such_a_session_has_its_turns_on_any_host` in `crates/simcluster/tests/stories/shares.rs`.

**Cost.** The total exceeds the quota by that session for some twelve seconds. An open gets no such room while the tenant is over its quota.
