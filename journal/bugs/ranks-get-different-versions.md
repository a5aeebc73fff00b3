# Ranks got parts of different versions of a block

**How it showed.** Two hosts had computed one prompt. Two ranks resolved it one after the other, and four of eight blocks differed in their versions.

**Found by.** An independent tester (a model).

**Cause.** A rank that comes over 5 ms late has its own search. That prefers the longest local match, which the first rank's fetch had changed.

**Fix.** `ranks::sightings` keeps the version that an engine has found for each key. A later rank that finds another searches again for the earlier ones, and misses if those are gone. An exact search now goes on in a local session whose earlier versions differ, since the first rank's prefix may be from several.
It covers searches by keys. A rank that asks again after its miss got the new version, whatever the others still held. That has [its own entry](rank-that-asks-again-gets-another-version.md).

**Test.** `a_late_rank_gets_the_versions_that_the_first_has_got` and `a_late_rank_misses_once_if_the_first_ranks_version_is_gone` in `crates/simcluster/tests/stories/rank_outcomes.rs`.

**Cost.** For ranks that search apart, a hash and a table entry for each block, kept for 15 to 45 s. Two tables have about 300,000 keys each at most, beyond which they forget sooner. Up to two more searches if versions differ. The time was not measured.

**Wrong guesses.** That an exact search would find the first rank's blocks as it stood. It ended where they went from one session to the next.
