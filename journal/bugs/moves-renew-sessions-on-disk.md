# A rolling restart made old sessions look recent to the drives

**How it showed.** Three hosts were restarted in turn. Full drives then evicted 3 of 10 recent sessions while 7 older ones stayed.

**Found by.** The script of [an independent tester](repair-spoils-the-order-of-eviction.md), which still failed once its first cause was fixed, and also with nothing cut anew.

**Cause.** Holders took a change of a session's epoch for a use. A move changes that too, and a stop or a drain moves every session that is in memory.

**Fix.** The directory counts a session's opens, and holders go by that.

**Test.** `an_open_counts_as_a_use_on_the_drives_and_a_move_does_not`.

**Cost.** A session's record has a new field, of one to three bytes in messages and checkpoints. So what an earlier build has saved of the directory is not read.

**Limits.** By reading, the move of a chain still counts as a use, since its latest holder stands for its readers.
