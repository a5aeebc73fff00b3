# One handshake froze a secured node

**How it showed.** A stranger showed 30 KB of unsigned intermediate certificates. The control thread stood still for 5 s, and the node lost its shards.

**Found by.** The independent audit of security.

**Cause.** The verifier tries paths before it checks any signature, and their number is exponential in the chain's length.

**Fix.** `ShortChains` refuses more than three intermediates first: of callers, of callees and of etcd.

**Test.** `a_long_chain_of_certificates_is_refused_before_any_path_through_it_is_tried` and `a_long_chain_of_a_callee_or_of_etcd_is_refused`.

**Cost.** An authority with longer chains cannot be used. A node says so when it starts.
