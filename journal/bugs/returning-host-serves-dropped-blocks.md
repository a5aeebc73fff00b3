# A host that had been cut off served dropped blocks unmarked

**How it showed.** A host missed a namespace's drop. Once it was back, its hits were no longer `stale`, and turns adopted about a hundred dropped prompts for good.

**Found by.** An independent tester (a model), on real processes.

**Cause.** The mark ended with the first word from a peer. The copies went only as upkeep asked about each, which took 0.6 s for 3,000 chains.

| option | why not |
|---|---|
| Keep the mark until every copy has been asked about | One shard that stays down would mark all hits for good |
| Confirm any chain whose notices may be lost | Every takeover would make hits wait for a shard, or mark them |
| **Confirm a chain that has not been vouched for since the node last heard nobody** | |

**Fix.** Such chains join those whose hits `sessions::hits` confirms. Each costs one read, at its next hit. The node looks once a second, and at each search, whether it hears nobody.

**Test.** The story `a_host_that_was_cut_off_during_a_drop_serves_none_of_its_blocks_unmarked_once_it_is_back`.
