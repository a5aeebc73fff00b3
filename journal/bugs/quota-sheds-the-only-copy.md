# A quota sheds a standby that is the only copy

**How it showed.** After a host's crash, a tenant within its quota lost sessions that had survived as standbys, while later ones were kept twice.

**Found by.** An independent tester (a model).

**Cause.** A standby still counted as a spare once its home was dead, and the oldest spares go first.

**Fix.** A node answers for a tenant's standby whose home is down, as for a session of its own. It asks the directory first, since the session may have moved. That ends when the home is back or the session has another.

**Test.** `standbys_that_have_outlived_their_home_are_no_spares_to_a_quota` in `crates/simcluster/tests/stories/shares.rs`.

**Cost.** One read of the directory for each such standby.
