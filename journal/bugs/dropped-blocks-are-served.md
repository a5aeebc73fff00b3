# Healthy nodes served put blocks after their drop or free

**How it showed.** While shards changed hands, a host with 10,000 other chains gave a dropped namespace's blocks, not marked stale, for 1.8 to over 5 s after 6 of 507 drops. No node had failed.

**Found by.** An independent tester of the promises.

**Cause.** A hit by key asks nobody, and neither a drop nor the free of a session's attached chains waited for any holder. A free that is uncommitted when its owner seals or dies
is applied without notices, and the list of holders goes with the record. The holder then found out only when it had asked about all its copies of that shard, four at a time.

**Fix.** `sessions::farewells`. Before it is acknowledged:

- A drop has every member ask the directory about each chain of that namespace that it still has. Notices have usually left none. A drop that lists nothing does so too, since it may repeat an unconfirmed one.
- A free that has found attached chains tells every member which incarnations are gone. Any other free sends nothing more than before.

A member also waits for its own open requests about those chains, whose replies could make a copy.

**Tests.** `cluster/farewells.rs`, whose nodes send no notice of a free at all. All three fail without the fix.
The tester's script, on a debug build: 5 of 199 drops amid handovers without the fix, and 0 of 433 with it. With frees instead, 8 of 39 and 0 of 58. Amid takeovers, 1 of 1,280 drops and 0 of 1,203.

**Cost.** A new channel. A drop, and a free with attached chains, take one more round trip to every member. They wait 1.75 s, and at most half their time, for a member that has just fallen silent.
The node then does not wait for it until it answers again. A drop waits 2 s for a member that answers but cannot reach the shard of a chain that it holds.
It is `Unconfirmed` if a member has more chains to ask about than half its time allows.

**What stays.** A free no longer tells any member, since [each hit on its blocks asks](../attachments.md). A node that is cut off serves a dropped namespace's other put blocks. One that was silent counts as back once it has answered a probe, which can take about a second.
