# Turns fell back during a planned handover, on starved processors (open)

**How it showed.** `tensorkeel check --seconds=15 --seed=1 --rate=1500` ran in three loops beside compilers. Two of its first 40 runs failed at the same moment, at a load of 135 on 32 cores:
"a turn fell back although its shard could answer", once and seven times. No answer was wrong.

**What the records show.** Both came during a SIGTERM, when every group loses a member. The median call took 60 to 90 ms.
New tokens appeared in batches about 350 ms apart, and each turn fell back about 200 ms after its shard's token had been seen. So those shards had really been silent for a second, and the turns did what is promised.
The judge saw no cause, since no node had stood still for 200 ms and no read of etcd had taken 700 ms.

**Cause, inferred.** A shard is sealed from its seal until its swap is known. That is several messages, a write to etcd and a watch, each of which was slow and none slow enough to be noted.
It is the gap of [a healthy shard that waits for etcd](bug-healthy-shard-waits-for-etcd.md), with a slow etcd for an absent one.

**No fix was tried.** Closing the gap takes joint consensus. Sealing fewer shards at once would shorten it, and lengthen every stop.

**The test is unchanged,** and so is its judge. CI now runs the engines after it and not beside it. That removes a load of this size, and mends nothing.
