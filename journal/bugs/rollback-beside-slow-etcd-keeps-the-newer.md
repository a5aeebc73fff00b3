# A rollback beside a slow etcd kept the newer version

**How it showed.** With etcd and a node paused for its first seconds, `rollout --keep-last 1` exited with 0 and left the newer version there.

**Found by.** Not recorded. It was a known issue, with a script.

**Cause.** The first question about versions in use gave the node up, and only nodes that missed the declaration were asked again.

**Fix.** There is no first question. At the end, every node that has loaded the version must say what it has had since the rollout began.

**Test.** The script of this name, run by hand. No test in the project pauses both.

**Cost.** The age is counted from the question's arrival, so a rollout that began within that delay after this one counts as earlier.
