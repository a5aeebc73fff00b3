# The check stopped watching for stalls before its last calls had ended

**How it showed.** `test_a_short_check_finds_nothing` failed in emulated guests on a loaded machine, with "a turn fell back although its shard could answer". The fallback came 2.4 s after the last recorded stall.
With the host's load at 150 to 190, one run in six failed in the same way.

**Found by.** The independent audit of the tests that failed now and then, in a run of `make test-rdma`.

**Cause.** The record was wrong, and not the node. The watchers were part of the load, and stopped as soon as that was told to end. Its last calls went on for seconds, among stalls that nobody noted.
In both records the stalls, of which there are several a second, cease some seconds before the fallback. In the second, a watcher that did go on saw the whole guest stand still twice more.

**Fix.** The watchers run until the load's last call has ended. The rule for fallbacks is no looser.

**Test.** Every run now demands that no watcher has ended before that call, so the tests in `check.rs` that run it fail without the fix.

**A sibling, at the other end.** After that fix the test failed once more under the same load, 2.5 s into a run. Every node's stalls were on record, but etcd's watch first told of the shards' groups at 4.2 s.
The judge thus knew of nobody who could have stalled. The load now begins once the record has every shard's token. `the_promises_hold_under_faults_and_a_doctored_record_fails` asserts that the first is seen before any call.

**Still possible on a starved machine.** At a load of over 100 on 32 cores, the test failed once more: the finale's fill of an arena kept outlasting its 10 s while every node stood still for a second at a time.
The watchers then still polled during the finale, which added to the guest's load, and now stop after its first probes. The limit is unchanged.

**Cost.** None to the system.
