# A relay outlasts its dead leg (open)

**How it shows.** Four hosts reach only one of them, and then only another. Reads fail or miss for 10 s, where a third of a second is promised.

**Found by.** An independent tester (a model), on real processes.

**Cause.** By reading and from logs: `helpers` leaves out a host that is itself reached through another, so the first search fails. Then `stuck_sweeps` takes the old helper's pulse, which comes by another way, as proof that the link through it works. Only TCP's timeout ends that.

**Test.** `known_issues/relay-outlasts-its-dead-leg.py`, which is expected to fail. With only the second cut, reads recover in time. No fix was tried.
