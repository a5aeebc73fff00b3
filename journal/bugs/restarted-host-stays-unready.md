# With two racks under load, a restarted host stays unready

**How it showed.** One of two racks was killed for 3 s under the outside checker's load. A minute later both its hosts still said that they were catching up.

**Found by.** The outside checker.

**Cause.** Not traced. `has_caught_up` waits for equal tallies, or for 10 s without a fragment that another holder has passed on. A load may allow neither.

**Fix.** None. It is open.

**Test.** `known_issues/restarted-host-stays-unready.py` shows a milder form, and fails at 25 s. Check a fix under a heavier load too.

| load | ready after |
|---|---|
| None after the restart | 20 s |
| Appends, forks, truncates and frees | 20 s, twice |
| Those, with puts and reads | 28 s three times, 38 s, and over 40 s |

Why it takes 20 s without load is not traced either.
