# A holder that restarted in a loop was never replaced

**Seen:** a holder lost its disk and ended just after each join. After ten times `repair_after` there was one copy.

**Found by.** The independent audit of saved weights.

**Cause:** silence was timed for each process, so each incarnation had a fresh grace. A restarted holder was always chosen first, and its silence excused.

**Fix:** `Partners` holds a failure against the node until it gives a receipt, and `Hosts::repair` tries such nodes last, the longest ago first. A listed holder is spared that for `repair_after`
from when the placement group fell short. Failures are also kept for each placement group, since a node may manage small ones and never a large one.

**Tests:** `a_holder_that_restarts_in_a_loop_is_replaced`, `nodes_that_have_failed_are_tried_after_all_others_and_then_in_turn`.

**Cost:** a holder that fails an order later than `repair_after` after its restart may have its copies made anew although its disk is whole.
