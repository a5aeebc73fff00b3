# Standbys evict a tenant's sessions

**How it showed.** A tenant that had written two thirds of its quota lost its oldest sessions, while later ones were kept twice.

**Found by.** An independent tester (a model).

**Cause.** Nodes reported spare copies like only copies, and the order of eviction holds only within a node.

**Fix.** The quota is first divided for what nodes answer for. Spares share what that leaves, and no background copy goes beyond it. An excess of spares goes after six answers, since a former home's copy is a spare too.

**Test.** `standbys_get_only_what_a_tenants_sessions_leave_of_its_quota` in `crates/simcluster/tests/stories/shares.rs`, and an exhaustive test of two nodes in `crates/protocol/src/shares.rs`.

**Cost.** A tenant at its quota has no standbys. Reports are larger.

**Wrong guesses.** That an idle node may trim to each new share. The others' reports are a second old, so together they evicted a third too much. It goes by the larger of the last two.
