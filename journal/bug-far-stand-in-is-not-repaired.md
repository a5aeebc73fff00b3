# The death of a far stand-in calls for no repair (open)

**How it shows.** On ten hosts with unequal drives, fragments overflow to five stand-ins. The last of them is killed, and 40 s later a holder. 23 to 43 of 240 sessions are lost. If the nearest stand-in dies instead, all is made again.

**Found by.** An independent tester of [the fix that sends repairs to stand-ins](bug-repair-evicts-beside-an-empty-host.md). It is older than that.

**Cause.** By reading, any of a stripe's 16 members may stand in, but holders ping and watch only two beyond its layout. Only the round that comes every ten minutes would see the loss.

**No fix has been tried yet.** Holders could also ping the members that have lost their shards, and begin a round that evicts nothing when any of the 16 is given up or restarts.

**Test.** `known_issues/far-stand-in-is-not-repaired.py`.

**Cost.** None, since nothing was changed.
