# After a partition, two writers waited for each other

**How it showed.** Each writer had given up on a host of the other side, which held the other's part. Once all hosts were healthy, neither committed before its timeout.

**Found by.** An independent tester (a model).

**Cause.** A writer counted no copy on a host that had failed it, not even of another's part.

**Fix.** Since "Rely on saved weights only after fresh proof", a writer avoids such a host only for its own part. Every holder shows its files before the commit.

**Test.** `test_writers_finish_although_each_gave_up_on_a_holder_of_the_others_part`. It takes 45 s, which the writers need to give up on the other side.

**Cost.** None.
