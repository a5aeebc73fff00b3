# One engine is taken for two

**How it showed.** After its two processes had exchanged ranks on their old clients, all its writes were `Unavailable`.

**Found by.** An independent tester (a model).

**Cause.** The check for two engines of one name never forgets a process's former rank.

**Fix.** A cache tells the node when it is dropped. Its process then loses that rank at once if it has taken another, and otherwise after 15 s.

**Test.** `test_an_engine_whose_processes_exchange_ranks_is_not_taken_for_two` in `python/tests/test_ranks.py`.

**Cost.** One more message for each cache. Workers that hand all their ranks to others, and stay connected, keep those from writing for 15 s.

**Wrong guesses.** To forget a rank with its last cache. Two engines of one name that make a cache for each call would then never be noticed.
