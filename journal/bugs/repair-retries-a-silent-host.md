# A repair retried one silent host for ever

**Seen:** with `repair_after` at 3 s, a holder and one other host froze. After a minute, 10 of 36 versions had one copy, with healthy hosts free.

**Found by.** The independent audit of racks, readiness, policies and the picker.

**Cause:** newcomers were tried in a fixed order, and a shunning ran out during the pings that followed it.

**Fix:** [nodes that have failed are tried last](crash-loop-blocks-repair.md). While a copy is lacking, that weighs more than racks. Pings no longer hold up the work.

**Tests:** `a_repair_goes_on_past_a_silent_newcomer`.

**Cost:** a copy may first go to its partner's rack, and then be moved.
