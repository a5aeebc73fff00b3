# New hosts confirmed an alias's former version

**How it showed.** A cluster grew after an alias had moved. When etcd then failed, a loader took the former version.

**Found by.** An independent tester (a model).

**Cause.** A witness that had never read the model counted as confirming. Nothing tied the panel that was asked to the one that had been told.

**Fix.** A juror takes a seat in etcd, which names its jury, and then reads all models (`catalog::seats`, `node::jury`). Only a majority with seats in one jury confirms. A move reads the seats after its write, and waits until no jury has a majority that missed it. The loader's own node can refuse too.

**Test.** `hosts_that_join_after_a_move_confirm_only_the_aliases_that_have_stayed` and `hosts_that_join_during_a_cut_do_not_stand_in_for_those_who_miss_a_move`, which failed before. `an_alias_is_recalled_after_all_other_hosts_have_restarted` guards ordinary use.

**Cost.** Once there is an alias, up to eight nodes write a key and read all models whenever the jury changes. If etcd fails in that moment, aliases may be `Unavailable`. While most of an earlier jury is cut off, a move is `Unconfirmed`, even after they have expired. The node logs which to start or forget.

**Wrong guesses.** That it is enough for a witness to know the model. One that read it long ago can enter the jury and confirm from that.
