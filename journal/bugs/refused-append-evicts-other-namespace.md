# A refused append evicted another namespace

**How it showed.** An append of 60 MiB under a quota of 1 MiB was refused, and had evicted 13 of 14 sessions of another namespace.

**Found by.** The independent audit of the client.

**Cause.** Memory was reserved before the quota was asked.

**Fix.** The quota is asked before the reservation too. A put had the same fault, so a reservation now names its namespace.

**Test.** `an_append_that_its_quota_refuses_evicts_nothing_of_other_namespaces`, and the same for a put.

**Cost.** One more lookup of the quota for each write, and a new field in `Reserve` of the engines' protocol.
