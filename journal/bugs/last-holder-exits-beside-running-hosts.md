# The last holder exited with 0 beside drained or transient hosts

**How it showed.** Both holders got SIGTERM while four drained hosts ran. Both exited with 0, and no copy was left when the drain was undone.

**Found by.** An independent tester (a model).

**Cause.** Drained and transient members were never asked whether they stay.

**Fix.** They count like any other member: see [the rule](partial-stop-taken-for-whole.md).

**Test.** `drained_hosts_go_on_unless_they_are_told_to_stop_too`.

**Cost.** The holder exits with 1, since such hosts take no weights.
