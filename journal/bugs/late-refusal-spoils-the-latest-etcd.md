# A late refusal spoilt etcd's latest state

**How it showed.** A node refused an old etcd, but could not write that into it. etcd's latest state came back, the node wrote its refusal there, and all nodes refused it until a restore.
After a first fix, that node still refused it alone. It also still spoilt it if the newest record that it had read was deleted since, or if it had met an old store with a higher revision while it ran.

**Found by.** Not recorded.

**Cause.** A node could not tell the two histories apart. And it kept the revision of an answer even if that answer made it refuse the store.

**Fix.** [Signatures](rollback-without-a-witness.md) tell them apart, so a node accepts a store that has its latest one. The write of a refusal is conditional on the lack of it, so a late repeat spoils nothing.
Only an answer that has passed every check raises the watermark. A watermark of an earlier release has no signature until its node has joined once. With that, a node that has refused still stays out alone.

**Test.** In `crates/catalog/tests/etcd/doubts.rs`: `a_refusal_that_could_not_be_written_does_not_spoil_the_latest_state`, which now demands that the node itself joins,
`a_node_that_could_not_write_its_refusal_accepts_the_latest_state_although_a_host_was_forgotten` and `the_revision_of_a_refused_store_is_not_held_against_the_latest_state`.

**Cost.** That of the signatures.
