# A search ended at another engine's timeout

**How it showed.** Two engines resolved one prompt at once. The one with 30 s missed its blocks after the 0.2 s of the other.

**Found by.** An independent tester (a model).

**Cause.** Searches were joined by their number of ranks, whatever their engine, and took the earliest deadline.

**Fix.** They are joined only under one name, and only if no call loses more than a quarter of its time. The second rule covers engines without names.

**Test.** `a_search_does_not_end_at_another_engines_timeout` in `crates/simcluster/tests/stories/rank_outcomes.rs`.

**Cost.** Two engines make two searches. They still share the fetch.
