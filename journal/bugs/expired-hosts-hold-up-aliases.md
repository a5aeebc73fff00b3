# Expired hosts held up aliases

**How it showed.** Four of seven hosts died, two seconds apart, and expired. Every move of an alias was then `Unconfirmed` until they were forgotten. Only the node's log named them.

**Found by.** An independent tester (a model).

**Cause.** Expired hosts keep their [seats](new-hosts-confirm-a-former-alias.md), since they may only be cut off. The jury changed only at an expiry, so all that vanished within `expire_after` had seats in the same one.

**Fix.** A host leaves the jury as soon as etcd shows it to be away: it owns no shard, or in a large cluster is marked as silent. The others take seats in the new jury, so each lost host is alone in its own. At least three stay. The seats make any such choice safe. The error names the hosts.

**Test.** `hosts_that_fall_silent_one_by_one_and_expire_hold_up_no_move_and_confirm_nothing`.

**Cost.** Once there is an alias, the jurors also take new seats when one of them loses or regains its shards.

**Wrong guesses.** That a refused port voids an expired host's seat. A firewall refuses too, and the hosts behind it would confirm the former version.

**Left,** as `known_issues/witnesses-lost-at-once-hold-up-aliases.py`: most of a jury that vanishes before the others have new seats. To the rest, that looks like a cut, behind which they go on confirming. To them it looks like a failed etcd and a few dead hosts. Only seats that lapse by a clock would end it, and aliases would then not open in a long outage of etcd.
