# One death beside a drained host stopped every session

**How it showed.** Of three hosts one was drained and went on running. Another was killed. 20 s later every open still failed with "no answer from shard".

**Found by.** An independent tester of the operator's tools.

**Cause.** The drained host counts as a third, so the survivor may not go on alone. But it was never offered as a backup.

**A fix was tried and undone.** An owner that would be cut off took a drained host as its backup (04f08860). That cured the case, and 12,000 seeds of the simulator passed.
But the drained host displaced a backup that was only paused. It was then stopped and forgotten, as a drained host may be, and the owner crashed. 100 of 100 sessions were lost that the paused backup had held.
A second version did so only if the others refused connections, and a firewall's resets lost the same sessions. Independent testers of the two versions found both. That is worse than the wait.

**Left to try.** Turn to a drained host only once the other backup is proved dead. But that takes its restart or a `forget`, and either ends the wait anyway.

**Test.** `known_issues/one-death-beside-a-drained-host.py`, which is expected to fail. Undo the drain, or forget the dead host.

**Cost.** None.

**Why no fix is safe.** The survivor cannot tell a dead backup from one that is paused or behind a firewall. To answer, it must leave that backup's group, and acknowledge writes that the backup lacks.
Their only other place is the drained host. But the operator has been told that this is safe to stop, and that word cannot be taken back. So each such write would rest on the survivor alone, and its crash would lose the shard.
Both attempts failed in just this way. Three hosts of which one is drained are two hosts. `forget` the drained one, once it is stopped, to accept the risk that a cluster of two takes.

**A second reading** found no gap in this. To keep the drained host as a third backup from the start would not help: after its stop, a write that only it and the owner have rests on the owner alone.
