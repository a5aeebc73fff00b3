# One death beside a drained host stops every session

**Still open.** `known_issues/one-death-beside-a-drained-host.py` shows it.

**How it shows.** Of three hosts one is drained and goes on running. Another is killed. 20 s later every open still fails with "no answer from shard".

**Found by.** An independent tester of the operator's tools.

**Cause.** The drained host counts as a third, so the survivor may not go on alone. But it is never offered as a backup.
