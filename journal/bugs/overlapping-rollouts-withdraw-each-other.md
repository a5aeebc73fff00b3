# A slow rollout withdrew the next one

**How it showed.** Two `rollout --keep-last 1` overlapped, and the newer version ended up nowhere.

**Found by.** An independent tester (a model).

**Cause.** A rollout took its own version for the newest, so that one can go back.

**Fix.** It withdraws a newer version only if that was in use when it began.

**Test.** `a_prune_spares_what_is_named_open_or_rolled_out_and_goes_on_beside_a_dead_host`.

**Cost.** One more question to each node.
