# A reader with `any_ranks` cut blocks whose writers had not allowed it

**How it showed.** Four ranks opened a session that two had written without the flag. Each got half of another rank's part.

**Found by.** An independent tester (a model).

**Cause.** Only a reader whose own keys carry its number of ranks looked at that of the stored keys.

**Fix.** `Part::own_key` refuses another number's mark for every reader with several ranks. Nothing stored changes.

**Test.** `test_a_reader_alone_cannot_allow_another_number_of_ranks` in `python/tests/test_ranks.py`.

**Cost.** Ranks with `any_ranks` cannot use keys of their own that end in the eight bytes of such a mark.
