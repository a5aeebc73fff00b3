# The checks lacked the faults behind the bugs that they missed

**How it showed.** `tensorkeel check` and the simulator passed on f5a7baf, which lost lists after a short cut and a crash, and whose cancelled frees hit later sessions.

**Found by.** The independent audit of known defects.

**Cause.** Each of those bugs takes one fault hard upon another, or a call that the load never made.

**Fix.** Both have more of them.

| | `tensorkeel check`, after its first 40 s | `tensorkeel-sim campaign --harsh` |
|---|---|---|
| a cut from the peers, and then a crash | yes | yes |
| a stall during a drain | yes | yes |
| resets | no: its partitions only drop | yes |
| growth | only a forgotten host that returns | from half of the nodes to all |
| cancelled calls | frees, whose names are used again at once | no |
| lifetimes | yes, with and without a view | they are set, as in every campaign |
| drops | yes | no |

Neither was run against f5a7baf with these, so it is not shown that they would have found those bugs. Each bug has a test of its own.

**Test.** `random_runs_keep_every_promise_and_reach_every_interleaving` runs 100 such seeds. The short checks of `make test` end before the new episodes begin.

**Cost.** A check of over 40 s gets through its other faults more slowly.
