# A prune kept only a version that nobody had

**How it showed.** While any host was silent, a lost version counted as kept, and the last one that could be loaded was deleted.

**Found by.** An independent tester (a model).

**Cause.** Whatever was not proved lost was taken for sound.

**Fix.** `protocol::saving::evidence` has three verdicts, and a prune counts and deletes only sound versions. The silence of a transient host casts no doubt.

**Test.** `a_version_that_no_host_shows_is_not_among_those_that_are_kept`.

**Cost.** A prune, `status` and `models` send each holder one message, and it looks up its files.
