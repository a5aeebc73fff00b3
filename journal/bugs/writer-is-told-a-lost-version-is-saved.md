# A writer was told that a lost version was saved

**How it showed.** One writer's part was lost. The others published theirs again, and got success.

**Found by.** An independent tester (a model).

**Cause.** A record that said *saved* ended the wait for other writers' parts.

**Fix.** A publish succeeds only once every placement group has enough holders that count, and each has just shown its files.

**Test.** `a_writer_is_not_told_that_a_version_is_saved_while_anothers_part_is_lost`.

**Cost.** Each writer has every file looked up once. A repeat waits for the repair of another's part.
