# A path that lost large packets stalled every fetch

**How it showed.** Reads over one such path, or one such rail, waited out their timeouts.

**Found by.** An independent tester (a model).

**Cause.** Connects, greetings, pings and probes are small, so all of them got through.

**Fix.** A writer that has repeated one packet for 2 s ends its stream. Both ends then avoid that rail for 30 s, or go through a helper if it is the first.

**Test.** `a_fetch_goes_around_one_path_that_loses_large_packets`.

**Cost.** A fetch stalls for some seconds whenever the way is tried again. A stream that a firewall forgets causes the same detour.

**Wrong guesses.** To reset the connection when it was closed did not help.
