# A cancelled wait keeps a version's size of memory

**How it showed.** After an interrupted publish, an engine that had cancelled its wait with `upcoming` got `Full` for its former version.

**Found by.** An independent tester (a model).

**Cause.** The node did not hear of a cancelled call.

**Fix.** The client sends `Request::Cancel` when such a call is dropped, and the node ends it.

**Test.** `a_wait_that_is_cancelled_gives_back_what_it_has_loaded` in `crates/simcluster/tests/stories/upcoming.rs`.

**Cost.** One more message in the protocol.
