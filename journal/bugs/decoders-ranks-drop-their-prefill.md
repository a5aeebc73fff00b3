# A decoder's ranks dropped their prefill

**How it showed.** Under `--engine-quota`, a vLLM decoder with two ranks fetched a prefill of two thirds of the quota, and loaded none of it.

**Found by.** An independent tester (a model).

**Cause.** Since [reading-ranks-mix-versions](reading-ranks-mix-versions.md), a rank loads only what its turn finds. But what its wait had found stayed pinned, so the quota refused the turn.

**Fix.** A rank releases that before its turn.

**Test.** `test_a_decoders_rank_releases_what_its_wait_has_pinned_before_its_turn`, which failed before.

**Cost.** Nothing pins the prefill for the moment between the two.

**Wrong guesses.** None.
