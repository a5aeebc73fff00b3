# Quota sheds the only copy (open)

**How it showed.** After a crash, a tenant's quota evicts standbys that are only copies before duplicates.

**Found by.** An independent tester (a model).

**Cause.** The script's first lines have it. It probably came with the [new rule for quotas](standbys-evict-a-tenants-sessions.md); the earlier build was not run.

**Fix.** None is kept. 047a6ea6 counted a standby whose home is down as an only copy. It was taken back, since an independent tester (a model) showed that a tenant within its quota then lost new sessions.
Nothing told such a standby that its session had a home again, so it counted twice. And a prompt that forks share counted on every standby's host.
`what_is_acknowledged_after_the_signal_to_stop_is_written_too` also failed in most runs until it was taken back, for a cause that was not traced.

**Test.** `known_issues/quota-sheds-the-only-copy.py` is expected to fail.

**Cost.** None.

**Wrong guesses.** None.
