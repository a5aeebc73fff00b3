# Bugs found by simulation

`simulator.md` says how the search works. The directory had never been run when it began. None of the first five bugs was in the
handover's rule itself: one gave wrong blocks, two stalled a shard, one leaked memory, and one needed unlucky node keys.

## 1. Two processes drew the same configuration id

**Seen:** 6 of the first 300 seeds, as `Fenced` ("exposed 81 entries, but was cut at 0"), as groups that never became whole, and as calls that never ended.
**Cause:** a process counted its ids from `key ^ (incarnation * constant)`. That spreads ids only if keys are spread, and the simulator's keys are 0, 1, 2.
Rival successors then made equal tokens for different groups, which is the broken variant "staging by epoch". Real keys are hashes of names, so a real
cluster was very unlikely to meet it, but safety should not rest on how a key was made.
**Fix:** the first id is a digest of the key and the incarnation.
**Test:** `campaign::random_runs_keep_every_promise_and_reach_every_interleaving`, whose keys are still consecutive.

## 2. A dead home pushed its own next life out of the holders

**Seen:** 5 of 4,000 seeds, as `NoLeak`.
**Cause:** adding a holder removed every holder with the same node key. A home restarts, its new life reads the session, and another node opens it: the
old life is added as the former home, and displaces the new one. That node is not told of the free, and keeps the bytes until its next sweep. A late
request of a dead process did the same.
**Fix:** a holder replaces only itself and its earlier lives.
**Tests:** `sessions::a_restarted_home_that_holds_a_copy_is_told_of_the_free`, and `a_former_life_never_displaces_a_later_one_from_the_holders` in `protocol`.

## 3. Forgetting a node revived its earlier lives

**Seen:** suspected on reading, and confirmed by a story. 9,000 random seeds had not reached it.
**Cause:** a life was proved dead by a newer member record, or by being the very life that an operator forgot. If a shard names life 1, and life 2 is
forgotten, the record goes and life 1 has neither proof. With a dead backup as well, no running node would ever restart the shard. That is exactly
what an operator does with a machine that keeps crashing.
**Fix:** forgetting a life proves all earlier ones dead.
**Tests:** `handovers::forgetting_a_node_proves_all_its_lives_dead`, and a unit test of `Topology`.

## 4. The upper half of a split could be found only through etcd

**Seen:** suspected on reading, and confirmed by a story. Random runs require service only when nothing but the store fails, so they could not see it.
**Cause:** a requester with the old record was told of the lower half, which keeps the shard's name. It then knew no shard for a slot in the upper half, and
asked nobody. With etcd down or its watch lagging, those sessions were unavailable although their group was healthy.
**Fix:** for a slot that no known shard covers, the requester asks the owner of the shard before it.
**Test:** `handovers::both_halves_of_a_split_are_found_without_the_store`.

## 5. A superseded handle gave another epoch's blocks

**Seen:** 3 of 100,000 seeds (39279, 83340 and 91094), as `RightBytes`. The first was traced; the fix cured all three.
**Cause:** a copy serves an old handle only if no later epoch has truncated, and it recognised its own truncate by `at < len`. The reply to a truncating append was
lost; another node opened the session and cut it to that same position; the notice of that shortened the copy to `at`. When the reply came, the append looked like a plain one, and
a handle from before it resolved to the new blocks.
**Fix:** an append that is applied to a copy which is no longer the home counts as a truncate. At worst an old handle gets a miss.
**Test:** `sessions::an_old_handle_gives_no_new_blocks_when_a_notice_overtakes_the_reply_to_a_truncate`, which fails without the fix.

## 6. A call was answered by a generation that its caller knew to be lost

**Seen:** 1 of 100,000 new seeds (1092131), as `Linearizable`.
**Cause:** an `open` committed in generation 1, and its reply was delayed. The shard was lost. The requester sent the request to generation 2, which has no
receipts of the first and created the session again. Then the old reply came and was taken for the answer. So the caller had a dead handle, and the session in
generation 2 came from no call that had been answered there.
**Fix:** a reply from a generation below the newest known is ignored. The call still runs in both, but the first effect is lost with its shard.
**Test:** `a_request_that_went_to_a_new_generation_is_not_answered_by_the_lost_one`, which fails without the fix.

## 7. A dead process stayed listed for a key

**Seen:** 1 of the first 24,000 seeds after put blocks were added (seed 2885 then), as `NoLeak`.
**Cause:** an owner looked for dead holders only when members or shards changed. A node was killed just after it had sent a claim, and the claim arrived after its
next life was known. The record then stayed until the next such change. It cost a miss, or a second round for a rival's put, and never a wrong block.
**Fix:** owners also look once a minute.
**Test:** `keys::a_claim_that_commits_after_its_sender_is_known_to_be_dead_is_removed_too`, which fails without the sweep. The node's timer itself has no test.
A first version paused the owner instead of delaying the claim, and passed without the fix, so it was replaced.

## 8 to 13. Replacing a chunk that a chain has lost

Five of these were seen in reading the code to write its driver, and the simulator confirmed four. It found the last by itself.

| | what happened | fix | test |
|---|---|---|---|
| 8 | A put of bytes that had been evicted found its own new chunk in the arena, took that for the winner, and stored nothing. An engine that recomputes the same bytes could never cache them again. | Only a chunk that is kept is described, not one that is merely pinned. | `the_same_bytes_are_stored_again_once_they_have_been_evicted`, on real processes |
| 9 | The chain was cut at the lost chunk. Putting an evicted branch again dropped the live conversation after it. | What follows and can be had is appended again. | `KeepWhatFollows`; `replacing_an_evicted_branch_leaves_the_rest_of_its_chain` |
| 10 | One put found a chunk lost, a second brought the same bytes back and was acknowledged, and the first replaced them. | A put fetches and asks again in the epoch in which it appends. | `RecoverBeforeReplace`; the model `replacement` |
| 11 | A replacement reused the key's old link, whose removal could be on its way. The put was then not found from its key. | A claim takes the place of a link to the same chain. | `ClaimsRenewLinks` |
| 12 | A put gave up while its open was unconfirmed, so nothing fetched the chain. The new home then released the former one, which had the only copies. | A chain's home asks for what is absent before it settles. | `Reachable` fails if the simulator's driver does not. The node's has no test |
| 13 | Puts that replace chunks of one chain took it from each other without end: 4,547 requests in one second (seed 570 then). | A put does not open a chain that is at home with it, and pauses for a growing, scattered time after a refusal. | `many_puts_that_replace_lost_chunks_of_one_chain_all_end` |

Two lost chunks with the same first key also made a put go from one to the other until its deadline. That was seen by reading, and went with the tenth.

## 14 to 19. Residency

**Seen:** 72 of the first 400 seeds of `campaign --memory`. The test of each is that campaign.

| | what happened | fix |
|---|---|---|
| 14 | One move that hung held up all migration for 10 s. Calls waited 5 s and evicted, with other nodes nearly empty. | After a second another round begins, without that target. |
| 15 | A node that overflowed went by its last survey however old, and one that was only fragmented never made another. It evicted beside an empty peer. | A survey counts for three quarters of a second. |
| 16 | What was evicted for one reservation made room for another that waited, and nothing woke that. | Waiters are served again after any eviction. |
| 17 | Only copies were evicted, the reservation then waited for chunks to be written, and was refused in the end. | It waits first, if it will need those chunks. |
| 18 | A claim left out the padding of its blocks, so only copies were evicted for one that could not be met. | It counts what the blocks occupy. |
| 19 | "The busiest quarter" was the end of the order of eviction, where unread chains come first however new. A chain moved three times in a row, while idle sessions stayed. | It is the quarter that was used last. |

Three of 40,000 later seeds showed two more.

| what happened | fix | test |
|---|---|---|
| Two full nodes sent a chain to each other three times in 0.2 s (2002804). | A session that has just arrived stays for a quarter of a second. | `a_session_that_has_just_arrived_is_not_sent_on` |
| A round that only worked ahead moved nothing, and a node that overflowed then evicted without waiting. A waiting turn's round asks less of a peer, and would have moved a session (2016394, 2031546). | Only such a round counts as in vain while a peer has a tenth available. | those seeds |

## 20. A sweep erased the fragments of a session that was never freed

**Seen:** 1 of the first 10,000 new seeds with disks among them (2005658), as `OnDisk`.
**Cause:** a sweep's question is answered from a replica's state, without being logged. An owner that seals applies the entries that no backup has, to offer them as its cut.
A free was among those, the owner answered that the session was gone, and a rival's shorter cut won. The sweep of links could be misled in the same way.
**Fix:** an owner that has sealed gives no answer.
**Test:** `disks::a_free_that_only_a_sealed_owner_has_erases_nothing`, with `SealedOwnersDoNotAnswer` on and off.

## A mistake of the simulator's own

**Seen:** seeds 5010431 and 6008722, as `Progress`: the last append of a run was refused as `Missing`.
**Cause:** the end of a run opens every session, waits for the cluster to come to rest, and appends. These two sessions had lifetimes, of 1.65 s and 0.2 s, and
lay idle for 3.1 s and 4.1 s of that wait. Their homes freed them, as promised.
**Change:** the refusal is accepted only if the owner's record had a lifetime and that long has passed since the open. The session is then opened anew, and the
append and the free must succeed as before. A seed that passed runs exactly as it did.

Seed 2009693 failed as `FirstWins` by another. When a put lost, the checker credited the win to the put of those bytes with the lowest ticket. That was a call to a paused node, which
had not begun when the chunk was evicted, and so had no excuse. A win is now credited only if no put of those bytes is excused, which is what crediting the earliest means.

Two seeds of `campaign --memory` failed by two more. In 1011931 the driver put off an overdue poll by a step whenever a call came, so a reservation seemed to pass its bound by under a millisecond.
In 2008028 a former home named a session for the chunks that it shared with a fork, which moves nothing, and that was counted as a third move.

Seed 32006001 failed as `OnDisk` by another. A holder that had missed a handover asked the former owner, by then a backup. Both backups had accepted a free, and the new
owner had not yet heard so. The holder erased, and the checker, which read only the owner's state, found the session listed. But an entry commits when a backup accepts
it: a cut is the owner's whole log or the longest state of all backups, so every cut has it. The checker now reads the longest state in the group. It excuses an erasure
only if a backup has applied the entry that ends the listing, and `Fenced` then requires the next cut to have that entry. A chunk that only a backup lists yet now counts too.
`disks::a_free_that_a_backup_has_accepted_erases_before_the_owner_hears_of_it` tells the story, then kills the owner and finds that the free holds.

## The second round's last campaigns

**Seen:** seed 32059791, as `FirstWins`. It was one of 100,000.
**Cause:** a chain had lost its first and its last chunk. One put replaced the first, and its append kept only what was in memory. Meanwhile a put on the same host brought the very bytes of the last,
found them listed, and returned. The append then cut them off. So a key that had just been put was missed, and another version could win it.
**Change:** a put waits for its node's request about the chain before it looks for its rival (d342872). The seed fails without that. The node's own call is one line, which no test of real processes reaches.

**Seen:** seed 33027901, as `FirstWins`, in the 30,000 that followed.
**Cause:** the shard with a key's link was lost, while the chain that listed its chunk survived. A later put of the same bytes brought the chunk back and made no link. Another put then won the key.
**Change:** none to the node, which answers such a put from memory without asking anybody. Both versions were stored under that key, so neither is a wrong byte.
This is a **new exception** in [the semantics](../docs/semantics.md#which-version-is-kept), and the checker follows it (eedd9e1). To close it, a put that brings a chunk back would have to claim its link again.

Seed 34099999 overflowed the stack of the search for an order, with 5,300 requests about one chain. It passes with a larger stack.

## Noticed by reading

A block can be claimed twice at once. If the later claim was accepted and the earlier one's refusal arrived last, the node dropped the block and never released it.
No seed reached this. `a_block_that_a_late_refusal_drops_is_released` failed before the fix.

An intent counted only if etcd answered within four terms (1.2 s by default), so a store that was always slower than that allowed no handover at all. The limit is now
sixteen terms. This was reasoned, not run.
