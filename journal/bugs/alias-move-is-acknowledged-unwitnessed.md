# An alias's move was acknowledged although no witness knew of it

**How it showed.** On eleven healthy hosts, etcd was killed just after a move, and loaders then took the former version. So they did if most hosts had been cut off during the move.

**Found by.** An independent tester (a model).

**Cause.** A move asked the panel to read etcd, and went on whatever they answered. Silent members also left the panel, so two sides of a cut had different ones.

**Fix.** A move is acknowledged only once those who have not read it are no majority. Aliases have a panel of their own, from which silence takes nobody.

**Test.** `a_move_that_most_hosts_have_missed_is_not_acknowledged`, which failed before.

**Cost.** One more round of reads for each move. While more than half of those seven hosts are down, a move takes effect but is `Unconfirmed`.

**Wrong guesses.** That a host which is proved dead need not count. It may start again without having read the model, and then confirms the former version.
