# Upcoming loads took memory in vain

**How it showed.** One that could never fit evicted sessions before its `Full`. That of a killed engine kept a version's size for ten minutes.

**Found by.** An independent tester (a model).

**Cause.** Each preview was reserved by itself, and a wait ended only by its deadline.

**Fix.** A preview is loaded only if all wanted shards can fit. A wait looks twice a second whether its engine's connection has closed.

**Test.** `an_upcoming_version_that_cannot_fit_evicts_nothing`, `test_a_killed_engines_wait_keeps_no_memory`.

**Cost.** One pass over the wanted shards for each preview.

**Limits.** A cancelled wait still kept its memory: see [its entry](cancelled-wait-keeps-memory.md).
