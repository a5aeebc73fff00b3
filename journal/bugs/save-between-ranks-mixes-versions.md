# A save between two ranks' searches gave them different versions

**How it showed.** An engine saved one request while its ranks resolved another with the same prompt. They got parts of different blocks.

**Found by.** An independent tester (a model).

**Cause.** A write forgot which versions of its keys had been found, even if a rank was still to find them.

**Fix.** It forgets only those that all ranks have had.

**Test.** `test_a_save_between_two_ranks_searches_mixes_no_versions` in `python/tests/test_ranks.py`.

**Cost.** A late rank misses if the write has replaced the first rank's version.
