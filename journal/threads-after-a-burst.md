# Threads after a burst

**The problem.** The first soak with disks failed: a node's resident memory rose from 117 to 195 MB in 24 minutes, while its live heap stayed near 21 MB. One node had 48 serving threads.

**The cause.** Idle threads were meant to end after 30 s, and Tokio's after 10. But both pools gave the next job to the thread that had waited longest. So a trickle of jobs visited all in turn, and none was ever idle for that long.
Each kept its own pages of the heap. The count of threads was the largest burst so far, and every fault could raise it.

`bench/soak.py --seed 31005 --disk 32 --minutes 12`, one run each, on a machine that was also building. The third began six minutes after the others. The figures are a node's means.

| who gets the next job | threads at minute 10 | resident, MB, in each third |
|---|---|---|
| the longest idle (dde8fd1) | 53 | 90, 105, 135 |
| the latest idle, among serving threads | 38 | 80, 92, 105 |
| **the latest idle, among the store's threads too** (f94f7c1) | 8 | 54, 59, 73 |

**The choice.** One small pool, `transport::Workers`, now serves both. Tokio's has no setting for the order. A lower limit on its threads would have made reads from disk queue behind a slow drive, and was not tried.

**The wrong guess** was that the serving threads were the trouble. Most were the runtime's.

**It is not the whole story.** All three runs failed the soak's rule of 3%, and [a longer one](the-soak.md) has the rest. Descriptors follow the bursts too, since a pooled stream is kept for five minutes.
