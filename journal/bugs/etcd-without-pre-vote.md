# The documented etcd had no pre-vote

**How it showed.** After one member's partition had healed, calls that need etcd stalled on all nodes for four seconds. That etcd was 3.4.23, started as the guide said.

**Found by.** Not recorded.

**Cause.** Inferred, since etcd logged only errors: without `--pre-vote`, a member that was cut off returns with a higher term and unseats the leader. Local clusters set the flag, and the flags for a real cluster did not.

**Fix.** `tensorkeel certs` prints it with the others, and `docs/operations.md` says why. `deploy` ships no etcd.

**Test.** `the_flags_for_etcd_keep_a_returning_member_from_forcing_an_election`.

**Cost.** None.
