# A repair stuck to a newcomer that could not fetch

**Seen:** one host could not connect to the surviving holder. Up to 6 of 20 versions kept one copy, and the log said that no intact copy was in reach.

**Found by.** The independent audit of saved weights.

**Cause:** a refusal for lack of the bytes was never held against the node that gave it, so that node was chosen again.

**Fix:** the asker verifies its own copy, and then supplies the bytes on the stream that it has opened. If that fails too, the newcomer is shunned and tried last.
If the asker lacks the bytes itself, nobody is blamed, so that a lost version is not copied in part to every host.

**Tests:** `a_newcomer_that_cannot_fetch_is_supplied_and_is_not_blamed_for_what_nobody_has`.

**Cost:** one more reading of the asker's copy in that case.
