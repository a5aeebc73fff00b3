# A rolling restart costs misses on nearly full hosts (open)

**How it shows.** Sessions take 102 to 114 of the 128 MiB that four of five hosts have. During a rolling restart, up to 66 turns miss blocks, in some runs. No byte is wrong, and starved processors are not needed.
In one run of the check of the promises, misses went on for 20 s after a real shortage, at under four fifths.

**Found by.** Two independent checks of the promises.

**Cause.** Not traced. By reading, a host that has lost a session stops waiting for room elsewhere for 10 s, and each further loss renews that. It is not known whether any host had room at each of those moments.

**No fix was tried.** That calm could end once a survey finds a host with much room.

**Test.** `known_issues/nearly-full-restart-misses.py`.

**Cost.** Those blocks are computed again.
