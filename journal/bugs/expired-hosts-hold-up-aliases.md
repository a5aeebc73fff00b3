# Expired hosts hold up aliases (open)

**How it showed.** Four of seven hosts died, two seconds apart, and expired. Every move of an alias was then `Unconfirmed` until they were forgotten.

**Found by.** An independent tester (a model).

**Cause.** Expired hosts keep their [seats](new-hosts-confirm-a-former-alias.md), since they may only be cut off. The jury changes only at an expiry, so all that vanish within `expire_after` have seats in the same one.

**Fix.** None. The error now names the hosts to forget.
ba0a31ae took a host off the jury as soon as it owned no shard, so that each lost host was alone in its own jury. It was taken back, with its story, after an independent tester (a model) had shown two faults in more ordinary use:

- Every takeover changed the jury, and a juror gives up its seat before it has the next. If etcd failed in between, no alias opened for the whole outage.
- Drained hosts own no shard either. With two of five drained, the loss of two others held up every move.

**Test.** `known_issues/expired-hosts-hold-up-aliases.py` is expected to fail. `a_death_makes_no_witness_give_up_its_seat` and `drained_hosts_count_among_those_that_know_of_a_move` guard against the two faults.

**Cost.** None.

**Wrong guesses.** That a refused port voids an expired host's seat. A firewall refuses too, and the hosts behind it would confirm the former version.
That a juror could simply keep its former seat until it has the next. etcd has one seat for each node, so a move would not wait for the former jury.

No choice of jury helps if most of it vanishes at one moment. To the rest, that looks like a cut, behind which they go on confirming. Only seats that lapse by a clock would end it, and aliases would then not open in a long outage of etcd.
