# Reading ranks missed a dead home's session

**How it showed.** After a session's home had crashed, each rank of an engine that only reads fetched all of it from the standby, and then found none of it by keys.

**Found by.** An independent tester (a model).

**Cause.** Since [reading-ranks-mix-versions](reading-ranks-mix-versions.md), such ranks read a session only to bring it to their host, and then search. But the node did not index what a read had fetched.

**Fix.** A read that has fetched anything has its copy indexed, as every other fetch does.

**Test.** `keys_find_what_a_read_has_fetched_once_its_home_is_dead`.

**Cost.** One more pass over the copy after such a read. It was not timed.

**Wrong guesses.** None.
