# A drain made the other hosts evict under a quota

**How it showed.** A drain without `--evict` said "safe to stop". A second later a third of the sessions of a namespace with a quota were gone, from drives that were 12% full.

**Found by.** An independent tester of the core.

**Cause.** A holder looked only at the capacity of its drives before it took a fragment that may evict nothing. The quota was enforced afterwards. Moves of fragments, recuts and stand-ins had the same fault.

**Fix.** The holder knows the quotas, counts the writes under way, and refuses such a fragment with `OverQuota`. The giver remembers that for the one namespace, so that others still go there.
The drain names the quota as its obstacle, and ends once that is raised or `--evict` is given.

**Test.** `a_drain_evicts_nothing_under_a_quota_and_ends_once_that_is_raised` and `a_holder_at_a_quota_refuses_what_may_evict_nothing_of_that_namespace_alone`.

**Cost.** A new refusal between nodes. A drain now stalls if a namespace fills its quota on the others' drives, as a busy one does in the long run.
A fragment whose holder is full may be sent to stand-ins in vain, if they are at its quota.
