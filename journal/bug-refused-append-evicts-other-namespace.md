# A refused append evicted another namespace

**How it showed.** An append of 60 MiB under a quota of 1 MiB was refused, and had evicted 13 of 14 sessions of another namespace.

**Cause.** Memory was reserved before the quota was asked.

**Fix.** The quota is asked before the reservation too. A put that is not sent inline still has the fault, because its reservation names no
namespace: see `refused-put-evicts-other-namespace`.

**Test.** `an_append_that_its_quota_refuses_evicts_nothing_of_other_namespaces`.

**Cost.** One more lookup of the quota for each append.
