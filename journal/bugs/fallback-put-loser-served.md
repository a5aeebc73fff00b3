# A fallen-back turn's losing put was served

**How it showed.** A key was put, and its shard lost its quorum. A turn that had fallen back appended other bytes for that key. Afterwards hosts gave different bytes for it.

**Found by.** The outside check of the promises.

**Cause.** When the first key's shard was down, the turn put all of its blocks behind another key. The first key was thus stored without a claim.

**Fix.** The turn no longer reorders its blocks. Only the first key's shard knows whether that key is taken, so no way of storing it meanwhile is safe.
Storing only the later keys would gain nothing, since the next turn stops at the first.

**Test.** `a_key_whose_shard_is_down_gets_no_second_version` in the cluster tests. It replaces `blocks_are_put_although_their_first_keys_shard_is_down_too`, which demanded the very write that is unsafe.

**Cost.** Availability. While the shards of both its session and its first new key are down, a conversation caches nothing more, and each turn recomputes from that key.
