# A restart of its former home made a session expire seconds after its use

**How it showed.** Sessions with a lifetime of 30 s were resolved at second 24. Their home then stopped in order and started again. They were freed at second 30.

**Found by.** An independent tester (a model).

**Cause.** A use that is not logged waits to be reported, because the owner asks the holders before it frees. It does not ask a dead one, and neither a stop nor a drain sent the report.

**Fix.** A stop reports all uses when it begins, and again before it ends. A node does not say that it is drained until the shards have them.
A former home reports the use of a session with a lifetime at its next pass, in case it crashes.

**Test.** The three stories `a_use_outlasts_*` in `retention.rs`.

**Cost.** One commit for each shard, twice in a stop. A drain waits for a shard that is down and has yet to hear of a use.
