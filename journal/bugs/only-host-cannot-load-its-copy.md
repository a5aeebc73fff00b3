# A host could not load a version of which it had every file

**How it showed.** Both holders of a version were replaced after the last backup. That was restored for one of the new hosts alone, whose load then ended with `Unavailable`.

**Found by.** An independent tester of the operator's tools.

**Cause.** A load read only from the holders in the record, and it takes two hosts to change that.

**Fix.** A node also reads what its own disk has, if no listed holder is a member or the load has stalled for 2 s. It verifies that like any other.

**Test.** `a_host_loads_its_own_copy_of_a_version_although_it_is_not_listed`.

**Cost.** None for a load whose holders answer. Other hosts are told of such a copy, and `explain` shows it, only once a second one has been made.
