# The demo's port was taken before its node started

**How it showed.** `make test-install` failed once, on a busy machine: "cannot serve HTTP: Address already in use".

**Found by.** CI.

**Cause.** The demo asked the kernel for a free port and closed it. Another socket was given it before the node could bind it.

**Fix.** The demo keeps the port bound, without listening. The node can still bind it, and the kernel hands it to nobody else.

**Test.** None that fails without it, since the race is rare. `make test-install` runs the demo three times.

**Cost.** None.

**Wrong guesses.** None.
