# A turn made room for blocks that it had found, and never cut first

**How it showed.** An append of one byte after a put prompt evicted six sessions. A turn that replaced a large session got `Full` for ever if it had found a block by its key.

**Found by.** An independent tester (a model).

**Cause.** Found blocks were first sent as copies, and named in place only after a `Full`. That second attempt never truncated.

**Fix.** They are named in place, and copied only if that gives `Miss`, as after a restart. Every attempt cuts first if only that makes room. A session's own replace still needs room for both, and its `Full` now says to truncate first.

**Test.** `a_turn_evicts_nothing_for_the_blocks_that_it_has_found`, `a_turn_that_has_found_blocks_by_their_keys_cuts_first_too` and `a_replace_that_can_never_fit_says_what_to_do`.

**Cost.** A small adoption takes a reservation, where it used to travel inside the call.
