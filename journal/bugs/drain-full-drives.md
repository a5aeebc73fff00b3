# A drain made full drives evict only copies, and reported success

**How it showed.** With drives 87% full, a drain ended well and an eighth of all blocks were missed after it.

**Found by.** The independent audit of disks, drains and memory.

**Cause.** A handover was an ordinary write, for which a holder evicts. And ordinary writes made a full holder evict while another host, such as one that had been drained, was empty.

**Fix.** A handover evicts nothing, and needs the heir's drives to be under 94% full. Above that it would only use up what was evicted for the next writes, which would evict again.
Without room the fragment stays, all else is handed over, and the drain says why it is stuck. It puts no second fragment on a host instead, since nothing would spread them again.
`drain --evict` lets heirs evict where none has room. The draining node keeps that in memory until it is undone, and the command repeats it while it waits.
A holder that would have to evict for a new fragment first refuses it, if the writer knows of a stand-in. Only a lost fragment that is made again evicts at once.

**Test.** `a_drain_evicts_nothing_from_full_drives_and_ends_once_they_have_room`, `a_drain_evicts_from_full_drives_if_the_operator_accepts_that` and `a_holder_evicts_only_once_no_stand_in_has_room`.
`a_full_disk_spares_a_chain_that_another_host_has_just_read` now fills its second host first. `tensorkeel check` accepts evictions, as it did in effect before, except where memory is snug.

**Cost.** A warm cluster with drives cannot be drained without the switch. A refused fragment crosses the network again, once for each stand-in that is tried. One without room is left alone for a second.
Writes have three new reasons, and operators a new request.
