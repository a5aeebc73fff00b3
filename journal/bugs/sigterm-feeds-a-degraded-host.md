# A stop lost sessions because another host had a slow link

**How it showed.** One of five hosts had 20 Mbit/s and was marked as degraded. Another got SIGTERM, and exited after 25 s with many of its 600 sessions.

**Found by.** An independent tester (a model).

**Cause.** A drain chose its targets by their copies and their room, and ignored the mark. All of its eight moves soon waited for the slow host.

**Fix.** A degraded host is offered a session only after the others.

**Test.** `a_degraded_host_gets_no_session_that_another_can_take` in the stories.

**Cost.** A copy that the degraded host has already is made again.
