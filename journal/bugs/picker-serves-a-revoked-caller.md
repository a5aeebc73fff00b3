# The picker served a revoked caller

**How it showed.** A connection that was open before the revocation carried new calls.

**Found by.** An independent tester (a model).

**Cause.** The revocations were read only at the handshake.

**Fix.** A read from a caller first loads them again if they are a second old.

**Test.** `an_open_connection_ends_once_its_caller_is_revoked`.

**Cost.** One read of the lists a second for each busy connection. If they cannot be read, an open connection goes by the last ones.

**Wrong guesses.** None.
