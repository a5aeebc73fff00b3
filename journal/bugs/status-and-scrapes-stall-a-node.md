# `status` and scrapes stalled a node, and `status` omitted a lost version

**How it showed.** With 24 delta steps of a model of 2,000 shards, healthy nodes lost their shards when asked for their status or metrics. `tensorkeel status` then named no lost version, and gave no warning.

**Found by.** An independent tester (a model).

**Cause.** Each step lists its whole chain, so the evidence had 600,000 entries, which the control thread built. Holders took longer to look for those files than the 2 s that `status` allowed.

**Fix.** The evidence is built and weighed on other threads. If etcd answers within 2 s, `status` waits up to 30 s for the holders. It says so if it has no answer.

**Test.** `status_says_so_if_it_cannot_look_for_lost_versions`. The stall and the longer wait have none, since it would take minutes and depend on speed.

**Cost.** `status` takes seconds with such a catalog.
