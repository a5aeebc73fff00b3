# An expired node ignored revocations

**How it showed.** It went on answering a revoked peer.

**Found by.** An independent tester (a model).

**Cause.** The list was loaded only together with a usable certificate and key.

**Fix.** The list is followed by itself, whatever state the other files are in.

**Test.** `a_node_whose_own_certificate_cannot_be_loaded_still_follows_revocations`.

**Cost.** The list is read twice at each look.
