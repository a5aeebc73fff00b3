# The picker served a caller of a former authority

**How it showed.** 10 s after its authority was replaced, the picker still answered new calls on a connection that was open before.

**Found by** an independent tester (a model).

**Cause.** An open connection was judged again only by the revocations.

**Fix.** Once the authorities have changed, its chain is verified again, as of the connection's start. So mere expiry ends none, as between nodes.

**Test.** `an_open_connection_ends_once_its_authority_is_replaced`.

**Cost.** A busy connection reads the credentials once a second.

**Wrong guesses.** None.
