# A replica of a deleted version stalled loads of the same files

**Seen:** an engine had a version open when it was deleted. The same files were saved under another name on other holders. A load of that, on another host, got no byte in 40 s.

**Found by.** The independent audit of saved weights.

**Cause:** both stood in one broadcast chain, the stuck one in front. See [the other case](one-bad-host-stalls-rollout.md).

**Fix:** the same. The stuck replica goes to the back, and is then fed by the other.

**Tests:** `replicas_that_reach_no_holder_hold_up_nobody_and_are_fed_by_the_others`.

**Cost:** none beyond that.
