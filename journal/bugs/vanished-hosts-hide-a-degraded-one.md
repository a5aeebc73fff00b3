# Vanished hosts hid a degraded one

**How it showed.** Once transient hosts had been killed, a starved host was never marked.

**Found by.** An independent tester (a model).

**Cause.** In a small cluster nobody notices the death of a member without shards. The suspect was compared with the dead, which were slower.

**Fix.** It is compared only with owners, if there is any. Owners are preferred as examiners too.

**Test.** `transient_hosts_that_have_vanished_do_not_hide_a_degraded_one`.

**Cost.** With three owners, one host is the whole comparison. With two, the second examiner may still be a dead host.

**Wrong guesses.** None.
