# A replace gets `Full` for ever, although its result fits

**How it showed.** A session of 10 MiB under a quota of 16 could not replace nine of its blocks, by a session's `append` or by a turn of two ranks.

**Found by.** An independent tester (a model).

**Cause.** The old blocks must outlast a refusal, and the new must be in memory before the commit. Only a single rank's turn truncated first.

**Fix.** In part: ranks ask together whether to truncate first, and get one answer. A session's own `append` still gets `Full`, with the advice to truncate. To succeed it would have to take two commits or exceed its quota, and each breaks a promise.

**Test.** `a_turn_of_several_ranks_cuts_first_too` in `crates/simcluster/tests/stories/room.rs`.

**Cost.** One more local round trip after a `Full`.
