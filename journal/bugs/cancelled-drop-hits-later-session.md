# A cancelled drop, lifetime or delete hit what came later

**How it showed.** A `drop` or an `expire` was sent to a paused node and cancelled. Another host then made a session. The node resumed, and freed that one or gave it the lifetime.
In the same way a cancelled `delete_version` deleted a version whose publish had since been acknowledged again, and a cancelled `alias` removed a later alias.

**Found by.** Not recorded.

**Cause.** As for [a free](cancelled-free-hits-later-session.md): the node chose what to hit only when it ran the call, and nothing but the deadline stopped it.

**Fix.** The caller takes two steps, of which the first only looks. A retention names the session's incarnation, and an edit of the catalog names the generation of the model's record.
A drop first has the node list sessions and chains with their incarnations. The node keeps that list under a pin, and the second step frees exactly what is on it.

A retention or a quota that was given up is still an unconfirmed write. Until its deadline it may replace a later one for the same session or namespace.

**Test.** `test_a_cancelled_drop_or_lifetime_spares_a_later_session` and `test_a_cancelled_edit_of_the_catalog_undoes_no_later_one` in `python/tests/test_late_calls.py`.

**Cost.** One more round trip on the local socket for each. A retention takes one more commit, and an edit one more read of etcd. The requests have changed.
