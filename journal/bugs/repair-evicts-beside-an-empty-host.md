# A repair evicted on a full host although another had room, and so destroyed chunks

**How it showed.** On six hosts, one drive failed and was made up for. Then another holder died. After that repair 6 to 16 of 66 sessions were lost, in 8 of 8 runs, and one host was still empty.

**Found by.** An independent tester of the fixes for [a failed drive](one-of-two-drives-fails.md).

**Cause.** A fragment that was made again always went to its proper holder, which evicted for it. What that evicted was the last fragment that other chunks could spare, before the round had come to them.

**Fix.** As a new fragment does, it goes to a stand-in with room before its holder evicts.

**Test.** `a_repair_evicts_nothing_while_another_host_has_room`.

**Cost.** In each round, a full host may be sent a fragment in vain.

**Limits.** If no host has room, a repair still evicts the idlest sessions.
