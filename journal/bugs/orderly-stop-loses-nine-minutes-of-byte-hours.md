# A stop lost nine minutes of byte-hours

**How it showed.** etcd was away for 15 s. Four minutes later a SIGTERM lost nine minutes of the count, where six are allowed.

**Found by** an independent tester (a model).

**Cause.** A failed write was tried again only after five more minutes.

**Fix.** It is tried again after ten seconds. A stop still writes nothing, so it can lose the documented six minutes, and more while etcd is away.

**Test.** The story `tenants::byte_hours_are_written_soon_after_etcd_is_back`.

**Cost.** One node calls etcd more often during an outage.

**Wrong guesses.** None.
