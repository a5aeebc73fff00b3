# The check stopped watching for stalls before its last calls had ended

**How it showed.** `test_a_short_check_finds_nothing` failed in emulated guests on a loaded machine, with "a turn fell back although its shard could answer". The fallback came 2.4 s after the last recorded stall.
With the host's load at 150 to 190, one run in six failed in the same way.

**Cause.** The record was wrong, and not the node. The watchers were part of the load, and stopped as soon as that was told to end. Its last calls went on for seconds, among stalls that nobody noted.
In both records the stalls, of which there are several a second, cease some seconds before the fallback. In the second, a watcher that did go on saw the whole guest stand still twice more.

**Fix.** The watchers run until the last call has ended. The rule for fallbacks is no looser.

**Test.** Every run now demands that no watcher has ended before its last call, so each test in `check.rs` fails without the fix.

**Cost.** None to the system.
