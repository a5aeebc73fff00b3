# A host that got no large packets kept its shards

**How it showed.** One of five hosts got no packet over 1,400 bytes. It owned its shards 40 s later, and 19 to 21% of the turns between the other hosts failed.

**Cause.** A backup grants a lease whenever it hears its owner, and the owner's beats still arrived. Each link towards it stalled at its first large message.

**Fix.** Overdue requests start [an examination](../gray-failures.md) with large probes. The host is marked as degraded, and its backups take over.

**Test.** `a_host_that_gets_no_large_packets_gives_up_its_shards`.

**Cost.** Turns on its shards still wait or fail for the first seconds.
