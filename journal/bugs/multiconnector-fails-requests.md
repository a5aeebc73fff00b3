# Under `MultiConnector`, a node's death failed requests

**How it showed.** The source's node was killed during a load, and 3 of 3 requests got HTTP 500. Without `MultiConnector` they were recomputed.

**Found by.** An independent tester of the clients.

**Cause.** The connector sets `kv_load_failure_policy` in its configuration. As a child it has a copy of that, and the scheduler reads the outer one.

**Fix.** The plugin sets it in the outer one too, if `TensorkeelConnector` is among the children.

**Test.** `test_a_failed_load_is_recomputed_under_a_multi_connector_too`.

**Cost.** The other children's failed loads are recomputed too.

**Limits.** By that tester's reading, `MultiConnector` passes on only its first child's handshake, so ours and NIXL's cannot be its children together. That was not run.
