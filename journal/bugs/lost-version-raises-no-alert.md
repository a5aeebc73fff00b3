# A version that had lost both copies stayed "saved", and raised no alert

**How it showed.** Both holders were killed and forgotten. Listings called the version saved, loads gave the retryable `Unavailable` for ever, and `unsettled_shards` was 0 on every node.

**Found by.** A fault test in which hosts leave for good.

**Cause.** Only a holder counts a version's missing copies. With none left, nobody looked.

**Fix.** `saves::losses` derives it from one reading of the records and the members. A placement group is sound if a listed holder is still the process that vouched for it, which costs no message.
Otherwise the present processes of its holders are asked which blobs they have. A blob is *lost* if each holder is forgotten or denies it, and *out of reach* if one is silent.
So it also covers holders that are back with empty disks, and versions that a restore lists although they were deleted.

Listings, `status`, `doctor`, the page and a stalled load each ask when they need to know. For the two alerts, the group of the first shard counts at each scrape.

## Options

| option | why not |
|---|---|
| Record the loss in etcd, for instance at `forget` | A forgotten holder may return with its disk, so somebody would have to take the record back. Empty disks would be missed |
| Every node counts | Each scrape of each node would read the whole catalog |
| Each shard's owner counts the uploads in its slots | Every node would call etcd at each scrape, mostly for nothing |
| The first member on the ring counts | It may be dead and not forgotten. Takeovers keep a shard's group on running nodes |
| Count on a timer | An idle cluster would no longer leave etcd alone |
| Call silent holders lost | A load would miss during a mere restart of both. They get an alert of their own, since an autoscaler also removes a host from the scrapes, and `NodeDown` then never fires |

Two readings can mislead. The copies may move between the reading and the questions, so a loss counts only if the record is unchanged afterwards.
And after a restore no holder is a member until it has started, so one of an earlier generation counts as silent for a node's first `repair_after`.

**Test.** `saves::losses`, `test_a_version_without_a_copy_is_listed_as_lost`, and `deploy/monitoring/alerts.test.yml`.

**Cost.** A listing reads the placement groups' records too. `tensorkeel status` waits up to 2 s for an etcd that does not answer. The metrics are one scrape old.
A copy that no record lists is unknown until its node has listed it, so the version may be called lost meanwhile. A shard that is damaged in both copies is not called lost: its holders count it as unsettled.

**An independent test** found no version called lost during 20 stops of rolling restarts, or after 3 restores whose copies had moved. It found [two cases in which one is](unheard-copy-is-called-lost.md), although a copy exists.
