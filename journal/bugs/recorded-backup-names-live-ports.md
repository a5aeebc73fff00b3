# The test of a recorded backup failed when a stranger had one of its ports

**How it showed.** `the_weights_and_the_catalog_from_before_negotiation_are_carried_over` failed once on a busy machine, with "host-0 still listens at 127.0.0.1:40311".

**Found by.** The project's own tests. Who ran them is not recorded.

**Cause.** The test was wrong. Its backup was recorded from a local cluster, whose nodes had ephemeral ports. A restore rightly refuses while anything listens at a member's address, and another process had been given that port.

**Fix.** That restore has `--force`, which skips this probe and nothing else. Its assertions are the same, and two tests in `runbook::restores` demand the refusal.

**Test.** The same one, with a listener on that port.

**Cost.** None.
