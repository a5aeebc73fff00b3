# A healthy shard stops for a whole outage of etcd

This is open. No change was attempted, for the reasons below.

**How it shows.** etcd stops between the seal and the swap of a planned handover. The shard then answers nothing until etcd is back, although no node has failed.

**Found by.** `tensorkeel check`, with seed 21115. The independent audit of known defects reproduced it.

**Cause.** The swap is the moment of issue, and its outcome is unknown. Nodes that cannot reach etcd see the same in three worlds: the swap has landed, it will land later, or somebody else's will.

**Why nothing can serve meanwhile.**

- The old group cannot be unsealed. If the swap has landed, a write under the old token would become visible after the new one was issued, which breaks promise 3. A swap cannot be withdrawn without etcd.
- The new group cannot begin. If a rival that still reaches etcd swaps first, what it had acknowledged would be lost, under a token that was never issued.
  Sealing for one successor alone stops rivals, but not a new generation, which needs no seal once the old owner and a backup are dead.
- No order of the steps avoids the gap. Promise 3 needs the seal before the issue, and etcd can stop at any moment after the seal. The intent only shows that it worked just before.

So no fix exists while a write commits in one configuration, and etcd alone issues it.

**What would.** Each write in the gap would have to commit in both groups, under no token, so that it is in the cut of whichever swap lands. That is joint consensus: sealed replicas would accept entries again,
and requests, checkpoints and recoveries would all need a second case. It would change the rule on which promise 3 rests, to mend an outage that must begin within milliseconds of a handover.

**A second reading** looked for a way to serve only reads in the gap. The sealed group cannot confirm one either: if a swap has landed, its new group may have acknowledged a free.
