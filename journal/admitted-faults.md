# The faults that we had admitted

At dd484ae1 the journal and the manual admitted many faults that the known issues left out. An independent reader (a model) collected them.
Each is described as it was then, and some rows overlap.

| state | means | rows |
|---|---|---|
| fixed | The commit with that subject has the fix and its test | 37 |
| open | It has an expected failure, and a line in the [known issues](../docs/known-issues.md) | 59 |
| no bug | It did not happen in a real try, or breaks no promise | 65 |
| not yet tried | No test has settled it. Take it to be real: nearly all that were tried have shown | 31 |

## From the journal of bugs

| fault | what was admitted | state | test, fix or reason |
|---|---|---|---|
| lmcache-split-on-earlier-adapter | A split engine that does have the plugin still gets another rank's pages if its LMCache servers run an earlier adapter, which does not know the plugin's mark; neither docs/lmcache.md nor the changelog says to upgrade the servers | fixed | "Have vLLM share only what it is shown to hold" |
| old-blocks-stay-under-ordinary-name | Blocks that an earlier build stored from an engine with an unusual setting, such as ROCm's shuffled layout or a model class override, stay under the ordinary name after the upgrade and are served to ordinary engines until they are evicted | fixed | "Hash a download's blobs, and give every adapter new namespaces" |
| etcd-rollback-without-witness | An etcd that has gone backwards is used by every node that never saw the lost write, and for good if the disks with its note (at worst one) are lost too, so an acknowledged publish, alias, drain or token is forgotten; signatures are also pruned after two hours and 1,024 starts | open | `etcd-rollback-without-witness` |
| lifetime-frees-session-in-use | A session with a lifetime is freed while an engine uses it, if its home, or a former home with a view, is cut off for longer than that lifetime | open | `lifetime-frees-session-in-use` |
| concurrent-revocations-lose-one | Where the authority's directory cannot be locked, as on some network file systems, concurrent `certs --revoke` commands all succeed without a warning and leave some of the certificates off the list | fixed | "Close gaps in revocations, keys and the picker's port" |
| engines-of-one-name-mix-ranks | Two engines on a host that are given one `engine=` name, or two unnamed ones in one process with complementary ranks, can store a block that neither wrote | open | [Fixed](bugs/engines-of-one-name-mix-ranks.md) for named engines: [names are drawn](ranks-name-their-requests.md). Halves of two unnamed ones in one process still look like one |
| local-hit-serves-rot | A block that rots in memory is served to local engines unless they pass `verify`, until the scrubber finds it within hours, although we promise a matching checksum for every resolve | fixed | [Hits are hashed](bugs/local-hit-serves-rot.md) |
| engine-can-rewrite-others-blocks | Any engine can map the arena's descriptor writable again and change other engines' and tenants' stored blocks, which local hits then serve unchecked | open | Hits are now checked. A change under a view is `engine-can-rewrite-others-blocks` |
| refused-peer-seems-dead | A host whose connections a firewall resets, and which the few hosts that are asked to relay cannot reach, seems dead, which costs misses or a takeover | open | `refused-peer-seems-dead` |
| full-drives-keep-stripes-wide | With one of four hosts out and drives over half full, which is their steady state, losing another host loses cached sessions | open | [Full drives now narrow too](bugs/stripes-stay-wide.md). The rest is `full-drives-keep-stripes-wide` |
| failed-drive-without-room | If a drive fails and nothing has room for its fragments, losing a host then loses cached sessions (43 of 66) | open | `failed-drive-without-room` |
| nearly-full-restart-misses | With memory four fifths full, a drain or a rolling restart evicts only copies, and each loss keeps the host evicting without a wait for 10 s more | open | `nearly-full-restart-misses` |
| two-losses-miss-despite-parity | When two hosts are wiped at once, blocks are missed although the drives have enough parity | open | [Its probable cause is fixed](bugs/two-wipes-leave-chunks-unrepaired.md). `losses` was not run again |
| bad-sector-counts-as-present | A fragment on a bad sector, or on a failed drive that nobody uses, still counts as present, and nothing scrubs the cache's drives, so one host's death can then lose the chunk | open | `bad-sector-counts-as-present` |
| drop-leaves-unlisted-sessions-puts | A drop succeeds without removing what was put in another namespace, such as prompts' tokens, for a session that was never opened or whose free was `Unconfirmed`; by reading, the owner's sweep now removes that within minutes | no bug | It did not happen. For a session that was never opened, one try left nothing 5 s after the drop. After 115 `Unconfirmed` frees in three tries, no host served a block, and all had left memory 0.2 s after the drop |
| cut-blocks-stay-without-room | Blocks that a truncate has cut off inside a chunk stay on the drives for as long as there is no room to copy the rest, or the holders take no writes | fixed | "Erase a cut chunk from the drives even if its front cannot be copied" |
| new-fork-erased-while-shard-down | A new fork loses its inherited blocks on the drives if its parent is freed and its own shard stays down for over 30 s | open | `new-fork-erased-while-shard-down` |
| snapshots-freed-in-crowded-shard | Unpinned forks that have appended nothing are freed, with all their blocks present, once they make their shard over three quarters full and eviction has ended a later session | fixed | "Keep a fork that has appended nothing, however crowded its shard is" |
| many-forks-never-migrate | A prompt with over 256 forks on one host never moves, so a shortage there can evict those sessions while other hosts are empty | open | `many-forks-never-migrate` |
| long-view-loses-appended-block | On a full host, a turn that keeps its view for over 4 s after its append can have that block evicted while peers are empty | no bug | By reading: 0.1.0's docs/policies.md bounds this wait by 4 s, and today's by 5 s. Moving instead of evicting is a best effort that "waits only a few seconds" |
| eviction-trusts-stale-disk-answer | Memory evicts a chunk as being on disk by an answer that is up to 250 ms old for a move and 5 s for a turn, so the only copy goes if the drives have evicted it meanwhile, although a move is promised to evict none | not yet tried |  |
| unwritten-twin-reference-goes-stale | A reference keeps the stripe that it was first told, so a chunk whose record later lists it without one may count as on disk and be evicted by a move (by reading) | not yet tried |  |
| spare-only-chunk-is-never-written | If a home dies before writing a chunk and only a spare copy has it, nobody writes it until the session is opened, so a later clean stop of the cluster misses it | no bug | By reading: an append is acknowledged before it is on disk. The semantics of 0.1.0 except this very case from a clean stop ("its host was killed first and no later home had it in memory"), and today's whatever would not have been on disk anyway |
| refused-call-still-evicts | The forecast of holes covers only a call's largest blocks, so a load of weights or a call with smaller blocks among scattered views may evict idle sessions and still get `Full` (by reading) | open | `refused-call-still-evicts`. A load of weights is not tried |
| snug-memory-misses-when-starved | Short of processor time, nearly full hosts evict sessions that could have moved | open | `snug-memory-misses-when-starved` |
| repair-without-etcd-doubles-fragments | While etcd is down, nodes that see two losses in different orders may give one stand-in two fragments of a chunk, so the chunk outlasts fewer losses than its parity suggests | open | `repair-without-etcd-doubles-fragments`. Of eleven tries, six left chunks without a fragment, and one of those gave a host two |
| repair-evicts-idle-sessions | If no host has room, or room within the quota, a repair evicts the idlest sessions from the drives | no bug | By reading: a full drive evicts its idlest sessions, and 0.1.0's docs/disks.md gives what a repair brings a place in that order. No page promises a repair without eviction |
| small-drives-evict-beside-room | With no more hosts than fragments, or a few large hosts among many small ones, the small drives evict while others have room | open | `small-drives-evict-beside-room` |
| crash-forgets-order-of-reads | A node that crashes or drops its copy before its round of 30 s reports none of its reads, so full drives may evict a prompt that is in use before idle sessions | open | `crash-forgets-order-of-reads` |
| put-for-reused-name-is-freed | An acknowledged put for a session whose name was freed and used again goes with the earlier session if its host could not reach that shard | fixed | `a_put_to_a_silent_shard_is_for_the_session_that_has_the_name_now` |
| repair-may-miss-a-chunk | A chunk once stayed unrepaired after a host was lost during a partition; that code is gone, but the cause was never traced | no bug | It did not happen in two tries on six hosts, of which one was lost during a partition. All 120 sessions got their parity back, and were read from the drives |
| stalled-publisher-delays-repair | A stalled publisher keeps its claim on disk space for up to 120 s, and repairs that fit nowhere keep taking turns, so a version stays on one copy for one or more `repair_after` (29 s instead of 2) and other publishes get `Full` | not yet tried |  |
| healthy-shard-waits-for-etcd | If etcd fails between the seal and the swap of a handover, that shard answers nothing until etcd is back | open | `healthy-shard-waits-for-etcd` |
| one-death-beside-a-drained-host | If one of three hosts is drained and another dies, no session is served until an operator acts | open | `one-death-beside-a-drained-host` |
| two-racks-race-for-shards | Two racks that reach etcd but not each other each keep some shards, so opens of the others fail on both sides | open | `two-racks-race-for-shards` |
| mass-departure-overloads-fleet | When 144 of 1,152 nodes leave at once turns wait for seconds, and a fleet that is overloaded already may not recover | not yet tried | The waits are in [the benchmarks](third-round-benchmarks.md#other-goals). Whether an overloaded fleet recovers is not tried |
| shedding-begins-late-or-never | If the engines are short of processor time too, shedding begins late or never, and turns take many seconds or fail | open | `shedding-begins-late-or-never` |
| large-shard-stalls-on-handover | A large shard answers nothing for seconds when it is split or handed to a host outside its group | open | `a_large_shard_answers_while_it_is_handed_to_an_outsider` |
| two-rack-takeover-waits-for-copy | With two racks, a large shard whose owner fails waits for a copy of its state | open | `a_takeover_in_one_of_two_racks_waits_for_no_copy` |
| split-blocks-control-thread | A split still passes over all of a shard's sessions at once, the kind of pass that with a million sessions outlasted the node's leases and cost it its other shards | not yet tried |  |
| rot-makes-append-full | If memory rots in a session that takes over half of it, storing that session again keeps getting `Full`; the cause is untraced | fixed | [The entry](bugs/rot-makes-append-full.md) |
| frozen-publisher-blocks-repeat | A publisher that freezes keeps its placement group's lock for 120 s, during which a repeat of that publish fails as `Unavailable` | fixed | `a_repeat_passes_a_frozen_publisher_which_then_ends_well_too` |
| hung-drive-takes-all-threads | For the first 5 s after a cache drive hangs, a busy node can run out of serving threads and serve its peers nothing, even from memory | not yet tried | With 900 reads at once from seven peers, a node with a hung drive had 37 threads, and served from memory. Enough peers to take all 256 are not tried |
| two-hosts-both-unready | On two hosts, if etcd fails just after one has restarted, neither is ready until etcd is back, although both serve | fixed | [journal](bugs/two-hosts-both-unready.md) |
| multiconnector-drops-handshake | `MultiConnector` passes on only its first child's handshake, so ours and NIXL's cannot both be its children (by reading), and a decoder of another namespace then waits out `timeout` for each request | fixed | [Journal](bugs/vllm-dies-beside-nixl.md) |
| abort-fix-untried-with-ranks | The fix for a client that hangs up during LMCache's load, which ended vLLM, was never run with several ranks or with vLLM's own copy of that connector, so the crash may remain there (suspected) | no bug | It did not happen with two ranks, in 99 aborts at random times and 629 right answers. vLLM's own copy of that connector is not ours, and was not tried |
| other-connectors-untried-beside-ours | Three bugs gave wrong tokens with LMCache beside our connector under `MultiConnector`, two of them fixed for LMCache alone, and no other connector was tried (suspected) | fixed | It showed with NIXL's. [Journal](bugs/vllm-saves-another-connectors-pages.md) |
| reset-refused-beside-other-connector | Under `MultiConnector`, another connector's load still makes a reset of the cache return false, and a forced one raise; the limit is vLLM's own | no bug | It showed, in 1 of 16 forced resets without our connector too. The limit is vLLM's own, and the answers stayed right |
| time-namespace-without-proc | An engine in a time namespace without `/proc` misreads deadlines, so with its clock behind every call expires before it starts | fixed | [journal](bugs/time-namespace-without-proc.md) |
| dead-nodes-arena-stays | After a node restarts, its whole old arena stays allocated while any engine is stopped or has no `/proc`, which doubles the host's memory | open | `dead-nodes-arena-stays` |
| reloaded-tensor-pins-model | A tensor that an engine keeps from a reload of weights pins that whole model in the node's memory until it is dropped | no bug | By reading: a kept tensor is a view, and a view is promised to keep its pin until it is released. No page promises that a reload copies what the model keeps |
| late-open-recreates-freed-session | The open of a turn that fell back can land after the session's free, and makes an empty session that stays until eviction overtakes it, so for ever in a cluster that never evicts | fixed | "Keep a turn's late open from bringing a freed session back" |
| lost-sessions-stay-listed | Records of which nothing is left stay in the directory while any of their holders is away, and until their age has doubled if the owner fails just after a hint | no bug | By reading: 0.1.0's docs/semantics.md and today's say when a session may be freed, and wait for a silent holder. Neither promises how soon, and such a record gives only misses |
| shared-shard-stored-twice | Shared weight files that an earlier release doubled stay doubled, and under a limit that `statvfs` does not show each try of a repair writes its part again | not yet tried |  |
| soak-with-disks-grows | No soak with disks has passed: etcd gains keys up to a bound, and on 64 hosts memory and descriptors grew for reasons that were not traced | open | `soak-with-disks-grows` |
| slow-drive-is-missed | Blocks that are only on a slow drive are missed if the read takes over 10 s, whatever the caller's timeout | open | `slow-drive-is-missed` |
| sigterm-misses-by-keys | Short of processor time, a search by keys during a SIGTERM misses blocks that exist; two likely causes are fixed, and neither is proved | open | `snug-drives-miss-after-a-drain` |
| deposed-host-gets-no-relay | If packets between a host and most others are dropped, it loses its shards, and readers then give up on it before a relay is sought (7 of 30 reads missed) although a third host reaches both | open | `deposed-host-gets-no-relay` |
| overlapped-put-missed-for-a-second | The later keys of an acknowledged put are missed for up to a second if another put or a session overlaps it just after its miss | fixed | "Have puts and turns notice what other chains and sessions hold" |
| resolve-loses-moving-session | A resolve misses a session that moves more than three times during it, and by keys after one move if many hosts are indexed at that key | no bug | It did not happen in 399 reads by name and by keys during 1,072 moves, nor in ten that each waited through hundreds. A key with many hosts was not tried |
| slow-handover-makes-turns-fall-back | One call to etcd that takes most of a second during a planned handover makes turns fall back; three simulated runs with that verdict were not traced | open | `healthy-shard-waits-for-etcd` has the same cause. With etcd paused for 1.5 s during a drain, turns fell back in 5 tries of 12 |
| two-host-stop-outruns-copies | On two hosts, a SIGTERM before the other is ready waits only 20 s for the copies that it owes, and the rest is missed while it is away | no bug | By reading: 0.1.0's docs/policies.md gives the 20 s. Then and today, a stop without a miss is promised only if the others answer and the handover takes under 25 s |
| turn-misses-other-sessions | A turn whose session has some of its keys misses up to a fifth of its prompt although another session has those blocks | open | `turn-misses-a-slow-hosts-session` |
| forks-of-cut-parent-miss-a-chunk | If a parent is freed or truncated and its forks are on over four hosts, a search that ends within what they inherited can miss up to 63 blocks | narrowed | The first fork and the latest two are [now tried](sparse-index.md), and its script has become a story |
| same-keys-on-disk-hide-a-version | A search by `versions` may miss where over three sessions on disk have the same keys with other bytes, and any search may while their manifests take over 0.2 s | fixed | Up to 256 sessions are [now tried](sparse-index.md), and its script has become a story |
| search-short-for-five-seconds | Where a session's first keys were also put, `prefix_len` and `resolve` may be short for five seconds after a lookup in vain | no bug | By reading: the semantics give these five seconds, in 0.1.0 and today. The result is a miss |
| overload-by-keys-misses-untraced | At twice the load by keys, 18% of the blocks were missed with no turn shed, and the cause was not traced | not yet tried |  |
| waiting-resolves-test-failed-once | The test that resolves by keys wait for each other and miss nothing failed once, for a cause that is unknown (suspected) | no bug | It did not happen in 46 runs on a loaded machine, 28 of them on one or two shared cores |
| refused-put-starves-others | After one large put is refused, puts as large get no help against local hits by keys for 10 s, and can get `Full` although they would fit | open | `refused-put-starves-others` |
| one-down-shard-stops-all-saves | One shard that is down trips an adapter's circuit breaker, which then skips the puts to all other shards for two timeouts | fixed | `a_put_waits_for_a_silent_shard_only_once` |
| kv-events-omit-tenants | KV events leave out every salted request, so routers that follow them do not know where tenants' blocks are | open | `kv-events-omit-tenants` |
| backup-false-alarm-without-locks | On a file system without locks, overlapping backups can say that a healthy etcd has gone backwards | fixed | [journal](bugs/backup-false-alarm-without-locks.md) |
| doctor-misses-foreign-lock | `doctor` passes a node that cannot start if its data directory is locked from another container, or on a file system that `/proc/locks` does not list | fixed | [journal](bugs/doctor-misses-foreign-lock.md) |
| spent-latest-is-never-returned | A model in which an engine published a version called `latest` before the fix can never have that alias | no bug | By reading: 0.1.0 already refuses a version called `latest`, so no release can spend the name. A name that an earlier build spent keeps its contents for ever, as promised |
| picker-undoes-a-move | If a session's name exists in two namespaces, a restart of the picker or a move of the unused session sends turns to the wrong host | open | `picker-undoes-a-move` |
| checker-excuses-real-failures | `tensorkeel check` excuses every miss by keys during any partition and every fallback during a node's own stall, and in guests nearly every timeout; its newer faults begin only after the short checks have ended | not yet tried | Its excuses of `shed` and `stale` are [narrowed](bugs/any-fault-excuses-shed-and-stale.md). The others stay |

## From the journal of decisions

| fault | what was admitted | state | test, fix or reason |
|---|---|---|---|
| repair-falls-behind-losses | With 6+2 and two of twelve hosts wiped every 30 s, 0.14% to 0.94% of blocks were missed (3.65% by keys), often whole sessions; slow repair is only the likely cause, and `losses` was not run after the last change | open | [Its probable cause is fixed](bugs/two-wipes-leave-chunks-unrepaired.md). `losses` was not run again |
| fork-lost-after-parents-free | A parent's free takes its unwritten blocks out of the write queue, so its fork loses them if the host dies soon after; the audit was changed to excuse that (4% of seeds, 7bf90cda), and one later loss in 110 seeds is unexplained | no bug | In two tries a parent with 24 MiB unwritten was forked, on its own host and on another, and freed. All of the fork was on the drives within seconds. No page has promised a block that is not yet written. The one simulated loss was not traced |
| campaign-seeds-still-fail | About one seed in a hundred of the whole-node campaigns still fails, for no stated cause, so CI runs none, and no campaign of an hour has been run | not yet tried | 21 new seeds of `endurance` and 9 of `promises` passed, which is too few to tell |
| sigterm-overruns-25-s | On starved processors two SIGTERMs took 28 and 29 s, where docs/policies.md says 25 s at most; not traced, and 37f2b92f changes only paced drains | open | `sigterm-overruns-25-s`. It needs no starved processors |
| shed-after-the-fault-has-ended | Six searches were marked `shed` up to 4 s after a cut or pause had ended, and one missed a put; not traced | not yet tried | It did not happen in 9,773 searches through 24 pauses and cuts, at a load of 75 on 32 cores. One was `shed`, during a cut. But in one of four checks under such load, two turns fell back late, one 1.6 s after a partition, and that is not traced |
| unsaved-turns-while-a-shard-is-down | A fallen-back turn whose put begins in a shard that is down stores nothing, nor do its next turns, so one session missed the same 4,500 blocks in four turns | no bug | By reading: 0.1.0's semantics say that the next turn then misses those blocks, and today's that they are counted in `unsaved`. Nothing was acknowledged |
| drain-does-not-end | On 25 separate machines none of three drains had ended after a minute; full drives are the probable cause, but the logs were not kept and that run was not repeated | no bug | On six hosts with drives 95% full it failed after `--stall-timeout`, said why and lost nothing, as docs/policies.md says. Two drains with `--evict` each ended in a second. Separate machines were not tried again |
| marks-erase-a-live-fragment | Holders erase a listed chunk if it changes shards during two censuses with both claims lost, or if its only lister is a new fork whose shard is down for over 30 s; the documents name only the second | open | `new-fork-erased-while-shard-down` shows the second way. The first is not tried |
| old-chains-outlast-a-free | Chains stored by 765fa00e have no session name to ask about, so after an upgrade a fault can still keep them beyond their session's free (inferred) | not yet tried |  |
| calls-queue-11-s-while-shedding | In overload, calls by keys took 11 s, probably in the engine's socket, where docs/overload.md says that none queues for over a second | open | `shedding-begins-late-or-never` shows calls of over 5 s. It does not try them by keys |
| fresh-put-unknown-during-a-handover | On starved nodes a put that has returned is not found from a third host while shards change hands; the test that failed now asks again for up to 30 s | open | [Fixed](bugs/slow-handover-makes-keys-unknown.md) for handovers of up to 3 s. With etcd paused for 5 s, 28 searches of 440 were `shed`, which is `healthy-shard-waits-for-etcd` |
| handover-makes-turns-fall-back | On starved processors, planned handovers made turns fall back in two of 48 checks and again in the outside check; not traced | no bug | It did not happen in 31,038 turns during 35 SIGTERMs, with five nodes, etcd and six busy loops on one core. A slow etcd is the row slow-handover-makes-turns-fall-back |
| short-pause-makes-turns-fall-back | In the run with the fan-out panic, a pause of a second made six turns fall back; the panic is fixed, and this was not traced | no bug | It happens: six turns in 16 pauses and cuts of a second, on a loaded machine. Each had waited for a second, after which docs/semantics.md has a turn fall back, as 0.1.0's did |
| snug-memory-on-full-or-slow-drives | Three seeds missed blocks during an overfill with snug memory on full or slow drives; they were not traced, and that combination is no longer run | open | `the_promises_hold_with_snug_memory_on_full_drives` |
| harbor-by-keys-with-disks-misses | Without any fault, 400 hosts by keys with disks on a saturated machine missed 2.6 million blocks in one run, and 15,805 in a later one | not yet tried |  |
| bystanders-miss-under-faults | Through drains, a partition and power loss on 25 machines, 0.21% of blocks were missed, nearly half by sessions that no fault touched, and misses were not judged | not yet tried |  |
| write-debt-evicts-beside-room | A host that is over its `cache_write_budget` pauses migration, so it evicts only copies although another host has room | open | `write-debt-evicts-beside-room` |
| aborted-turn-loses-the-state | A hybrid's turn that is aborted after its first blocks has already cut the old state, so the next turn goes back to a milestone | open | `aborted-turn-loses-the-state` |
| drives-evict-before-they-hear-of-frees | With over 16 owners, drives that turn over within seconds evict live sessions while freed blocks remain, against docs/disks.md | no bug | It did not happen on 20 and on 32 hosts whose drives turned over twice, in 7 and 22 s. All 208 live blocks stayed. Hundreds of hosts were not tried |
| slow-link-turn-failed | With one link at 10 Mbit/s, one turn failed or missed a block; the script could not then tell that from wrong bytes, and no cause is given | no bug | It did not happen in 2,432 turns with one of five links at 10 Mbit/s, 368 of them by agents that visit that host. Every block's bytes were checked |
| degraded-host-is-still-used | Drive groups, migration and the spreading of weights ignore the degraded mark, turns wait for what only that host has, and a link of 1 Gbit/s is never marked | no bug | By reading: it costs only time. docs/semantics.md promises the mark only below about 25 Mbit/s, and says that such a host keeps its sessions and files |
| unexplained-misses-without-faults | Runs without a fault missed blocks for no traced reason: 0.009% with the picker's hints, and four blocks in `estuary` on one drive | not yet tried |  |
| unexplained-miss-in-the-outside-check | One of sixty runs with faults on a4707410 and 88a85920 had a miss that was never explained | not yet tried |  |
| sglang-tenant-guard-untested | No test covers leaving out a tenant's SGLang writes that have media or no tree node, and a write that slipped through would outlast an erasure (a risk; the code reads as right) | fixed | "Keep a mistyped salt, and SGLang's evictions, from storing what no erasure reaches" |
| gpu-paths-never-run | Copies to and from a GPU, the layout by KV head, and following updates by NCCL, IPC or sleep have never run on a GPU, and a mistake there gives wrong tokens (a risk) | not yet tried |  |
| hybrid-speculation-never-run | Hybrids with speculative decoding are no longer refused, although EAGLE, draft models and Mamba were never run (a risk) | not yet tried |  |
| forked-child-cannot-connect | With an extension from `cargo build --workspace`, a forked child that closes its descriptors cannot connect; the shipped build avoids that by leaving a feature out | no bug | In a try with the package from `make build`, a forked child closed its descriptors and connected. No page offers an extension from `cargo build` |
| lmcache-drops-partial-stores | Objects that only some ranks store again through LMCache are dropped, after being held locked for up to the timeout | not yet tried |  |
| broken-idle-drive-goes-unnoticed | Nothing reads an idle drive, so a broken one is not made up for until it is used; the audit now uses it first (6450c611) | fixed | "Probe every drive, also one that nobody uses" |
| expired-writer-repeats-a-write | A departed host's receipt goes after an hour, which is safe only if no owner's list of members is an hour behind; the journal argues that only a cancellation could be repeated | not yet tried |  |
| deleted-versions-grow-for-ever | Each deleted version leaves two keys in etcd, and a backup reads all keys in one request of at most 256 MiB, which about a million would exceed (not tried) | open | `deleted-versions-grow-for-ever` |
| descriptors-rise-without-disks | The soak without disks failed one of three runs on descriptors that rose by 3.2%, which is only partly explained | not yet tried |  |
| partition-fights-over-drive-groups | Two sides of a partition that both reach etcd take turns at a group's record every few seconds, which costs copies and no data | no bug | It costs only copies. In one try, six hosts were split in halves for 45 s under writes, and all 97 sessions were then read from the drives |
| rdma-test-failed-under-load | One test of RDMA failed at a load average of 270, was not traced, and passed afterwards | not yet tried |  |
| departed-names-stay-in-memory | Each node keeps about 100 bytes for each departed name until it restarts | not yet tried |  |

## Promises that were narrowed since 0.1.0

| fault | what was admitted | state | test, fix or reason |
|---|---|---|---|
| freed-blocks-may-come-back | Then: "What was freed or truncated does not come back"; a lost shard's sessions "are lost". Since: "Blocks that were freed, cut or dropped just before the loss may be among them", and turns and puts adopt them. promises.md has no exception for adopted blocks, and no longer says "truncated" | fixed | "Keep gone what was removed or erased, whichever members are lost" |
| free-takes-part-of-a-shared-put | Then: A free "leaves all of a put's blocks if a put for another session, or for none, has named any of their keys", unless that put began in their middle. Since: It "removes no key" that the other named. The rest may go if the other "began at another key, and was expected, had one block, or came within a second" | fixed | "Have puts and turns notice what other chains and sessions hold" |
| put-is-not-found-at-once | Then: "A key is found from any host as soon as `put` returns". Since: Adds: "If a session or a put that began earlier has its first keys too, its later ones may be missed for a second" | fixed | "Have puts and turns notice what other chains and sessions hold" |
| turn-skips-other-sessions | Then: No such limit; not looking there was a known issue. Since: A turn looks in other sessions "only if it would otherwise miss a fifth of them", for 100 ms | open | `turn-misses-a-slow-hosts-session` |
| etcd-rollback-is-assumed-away | Then: Assumed only that etcd and the disks "are not all rolled back to an earlier moment together". Since: Assumes that "etcd keeps what it has acknowledged". A rollback is refused only once a witness asks, and its disk must not be *lost* with etcd | open | `etcd-rollback-without-witness` |
| rollback-witness-expires | Then: No limit in the promise. Since: "A note counts for at least two hours and 1,024 starts of nodes" | not yet tried |  |
| cut-blocks-need-room | Then: Freed and truncated blocks are discarded "beginning within two minutes"; the exception was a known issue. Since: Cut blocks "take up to a minute more, and need room to copy the rest, in memory and with its parity on the drives" | fixed | "Erase a cut chunk from the drives even if its front cannot be copied" |
| new-fork-may-lose-its-blocks | Then: If a holder erases a fork's fragments, "the others then make them again within seconds" (disks.md). Since: A new fork may lose them "if its parent is freed and its shard stays down for over 30 s" | open | `new-fork-erased-while-shard-down` |
| silence-counts-as-death | Then: A holder must "be proved dead by a restart or by `tensorkeel forget`". Since: It also "expires", after an hour of silence. promises.md still says that no guarantee depends on a clock | open | `expiry-loses-sessions` |
| silent-drives-exception-was-edited-out | Then: A holder that does not answer "counts as having some". Since: The same. But 090cb31e excepted drives that were silent since before the session began, d4c45522 deleted that sentence, and the code keeps it (`Look::excused`) | no bug | The exception covers only blocks that were written while that holder was silent. With a holder paused, or two cut from an owner, for three minutes, none of 80 sessions on the drives was freed |
| no-rolling-upgrade | Then: "A release works with the one before it and the one after it". Since: That sentence stays, and then: "Protocol version 10 works with no earlier one", and "Going back loses cached sessions" | no bug | The price of fixes that changed messages: one stop of the cluster, in the changelog. What was stored opens whole |
| third-way-to-free-a-session | Then: It frees a session by itself "in only two cases". Since: Also idle empty sessions, and forks that have appended nothing once they make their shard three quarters full | fixed | "Keep a fork that has appended nothing, however crowded its shard is" |
| append-succeeds-unsaved | Then: A fallen-back append whose put's shard is down "gives `Unconfirmed`". Since: It "returns no versions and counts the blocks in `unsaved`" | no bug | The price of the fix for agents that repeated such an append for ever (1de1bf4f). With three of four hosts paused, each of 24 appends returned no version and counted all its blocks |
| lifetime-ends-while-in-use | Then: Freed "once its home has not used it for that long". Since: "Uses on a home that is cut off do not count", and it can end a minute or more late | open | `lifetime-frees-session-in-use` |
| quota-stops-a-drain | Then: Drives over 94% full have no room; disks.md also said "within quotas". Since: "The same holds for a namespace or tenant at its quota" | open | `quota-stops-a-drain` |
| crash-loses-the-latest-state | Then: Each chunk is written "soon after its append". Since: A hybrid's state is kept off the drives: "A crash loses the latest state" | not yet tried |  |
| returning-host-erases-later | Then: One that was away erases "when it is back". Since: "once it has heard from every shard", so one dead shard holds that up. promises.md has the old words | open | `returning-host-keeps-freed-blocks` |
| free-no-longer-waits | Then: A free "waits until every node that answers has let go" of put blocks, and later hits "ask no other node". Since: After a fault removal takes "up to a minute". Each hit asks the shard, and is otherwise `stale` or missed | no bug | The price of the fix for three leaks (7f26f44e). No freed block is served unmarked meanwhile, since each hit asks the shard |
| any-turn-can-be-shed | Then: Only a caller's fetch limit marked a resolve `shed`. Since: In overload, opens, appends and puts give `Shed`, and a resolve's rest may be "unknown" | no bug | The price of the fix for turns that failed in overload. Nothing is written, and the error says so |
| handle-may-refuse-to-resolve | Then: A superseded handle "gives its own blocks or a miss". Since: It may also resolve to `Moved` | no bug | The price of a fix: the error replaces a wrong count |
| replacing-append-is-two-steps | Then: One that did not fit gave `Full`, with nothing written. Since: `turn.append` "truncates first, and any later failure is `Unconfirmed`". Several ranks get no such help | open | `replace-is-full-for-ever`. Ranks' turns [now truncate first too](bugs/replace-is-full-for-ever.md) |
| repeat-may-lack-room | Then: The repeat of an append that is in memory "is not refused for lack of room". Since: Gone. The journal says that a repeat by several ranks needs room for a second copy | fixed | [Fixed](bugs/ranks-repeat-lacks-room.md) |
| chain-stays-listed-longer | Then: It leaves the directory "seconds after its last own block has gone". Since: "within three minutes", and after a fault "until its idle time has doubled, or reached ten minutes" | not yet tried | Without a fault, chains left within a second in two tries, with and without drives, and in one with an owner's crash. A crash that loses a hint is not tried |
| crowded-forks-miss-a-chunk | Then: Fewer blocks may be found if the parent is freed. Since: With forks on over four hosts, inherited keys "may miss their last chunk". This is tighter than before | no bug | By reading: 0.1.0 allowed any miss by keys once a parent was freed, and today's exception is narrower. A truncated parent is the row forks-of-cut-parent-miss-a-chunk |
| small-ulimit-is-denied | Then: No such limit. Since: A `ulimit -f` below the node's memory gives `Denied` for writes of over 64 KiB | no bug | The price of [the fix for stray writes](bugs/stray-write-changes-another-engines-block.md) |
| unwritable-disks-stop-failover | Then: Only an outage of etcd held up changes of ownership. Since: "The same holds while no node can write to its `data_dir`" | no bug | The price of [the fix for rollbacks](bugs/rollback-without-a-witness.md) |
| metrics-name-namespaces | Then: "Its metrics name models". Since: "models and namespaces", by default to anybody | no bug | By reading: docs/security.md says what the port shows. No page promised to hide a namespace, and a token does |
| repair-may-evict | Then: "Repair gives way to turns". Since: "Repair yields to turns, and may evict" | no bug | By reading: a full drive evicts its idlest sessions, and 0.1.0's docs/disks.md gives what a repair brings a place in that order. No page promises a repair without eviction |
| promises-lost-in-shortening | Then: "No error quotes a key's file"; once a node has ended, "its engines give its memory back to the system". Since: Neither is on these pages | no bug | In a try, neither `node` nor `doctor` quoted a malformed cache key, token or TLS key. docs/sizing.md still says that the old arena is given back, and its exception is open as `dead-nodes-arena-stays` |

## Caveats in the manual

| fault | what was admitted | state | test, fix or reason |
|---|---|---|---|
| lmcache-names-only-known-settings | Engines that differ in a setting which the plugin does not name share pages, unless the user gives them different `weights` | fixed | "Have vLLM share only what it is shown to hold" |
| never-run-on-a-gpu | No adapter has run on a GPU, and vLLM's pipeline, context and data parallelism and SGLang's pool for Mamba are accepted untested (a risk) | not yet tried |  |
| local-hits-are-unchecked | A block that rots in memory is served as right, for up to hours, unless the caller passes `verify=True` | fixed | [Hits are hashed](bugs/local-hit-serves-rot.md) |
| tenant-is-only-a-label | Any client that sets `cache_salt` can name any tenant, and any engine can read or spoil all of its node's memory | no bug | An assumption. Spoiling blocks is open, as `engine-can-rewrite-others-blocks` |
| mistyped-salt-escapes-erasure | A salt such as `acme` or `Tenant:acme` names no tenant, so its blocks escape erasure, quotas and retention | fixed | "Keep a mistyped salt, and SGLang's evictions, from storing what no erasure reaches" |
| erasure-is-incomplete | After an erasure, unreachable nodes still serve the tenant to their engines, and engines' own caches and views keep its blocks | open | `hosts_that_are_cut_off_together_mark_what_they_serve_after_a_drop`. Engines' own caches are not tried |
| engines-are-administrators | By default only the node's user and root can connect, and such an engine may also delete versions, drop and drain | no bug | By reading: docs/security.md gives the node's user and root those rights, and engines of another user lack them. A process of the node's user could also kill it or delete its files |
| racks-are-unset | Without `rack`, both copies of saved weights may lie in one rack, whose loss loses the version | no bug | By reading: the promise is two hosts, and a node cannot know its rack unless it is told |
| forget-trusts-the-operator | Forgetting a paused or cut-off node counts as proof of death and voids the guarantees, and the controller does so for `out-of-service` if the port is silent | no bug | An assumption: `forget` is given a dead node |
| node-left-running-in-a-restore | A node that was not stopped before a restore goes on serving its engines from the old directory | no bug | Both runbooks begin with stopping every node, and name this result. A restore refuses while it reaches one. In a try with one of four cut off, that node marked its reads `stale` and confirmed no open, append or alias. It served its own earlier put unmarked, as a silent holder may |
| loaders-accept-stale-weights | While etcd is out of reach, loaders and `rollout` go on with only a warning, although the alias may have moved or the version been deleted | fixed | [journal](bugs/loaders-accept-stale-weights.md). A version that is named itself still opens, marked `stale` |
| expiry-loses-sessions | An outage of several racks for over an hour expires their hosts, and loses sessions whose drives are intact | open | `expiry-loses-sessions` |
| autoscaler-does-not-wait | Nothing holds a machine until its drain has ended, and with warm drives no drain ends without `--evict` | no bug | By reading: 0.1.0 says nothing of autoscalers, and docs/kubernetes.md says that none waits. A stop without a miss is promised only once `drain` has returned, and both versions say that warm drives need `--evict` |
| lone-owner-loses-sessions | On two hosts, or with all others drained, an owner goes on alone and its crash loses its shards' sessions; transient hosts do not count | no bug | By reading: the list's survival is promised only with a backup, and docs/semantics.md gives the small clusters that lack one. The result is a miss |
| hybrid-state-is-not-written | The adapters keep a hybrid's latest state off the drives, so one crash loses it whatever the parity | not yet tried |  |
| prune-deletes-served-weights | A prune deletes a version that engines still serve from copied weights, or that is open only on a silent node | fixed | [Journal](bugs/prune-deletes-copied-weights.md) |
| tenants-escape-namespace-quota | A namespace's quota, `cache.sessions()` and `watch` leave out tenants, so freeing all that is listed leaves their sessions | fixed | [The entry](bugs/tenants-escape-namespace-quota.md) |
| tenants-evict-each-other | Without quotas one tenant's flood evicts the others, and a quota command removes the limit that it does not repeat | no bug | By reading: only quotas promise to keep tenants apart. The command's help and docs/tenants.md say that it sets both limits |
| tenants-first-turn-is-not-cached | A node begins with the quota divided by the number of nodes, so in a large cluster a long first turn is not cached | fixed | [Later turns are cached](bugs/tenants-share-forgets-its-demand.md). The first is still refused, as the manual says |
| sglang-stops-storing-for-everybody | One request that names a tenant stops that engine from storing most requests with media, its buffer mode and its decode offload | open | `sglang-stops-storing-for-everybody`. Buffer mode is [fixed](bugs/sglang-stops-storing-for-everybody.md) |
| kv-events-store-prompts | Turning on vLLM's KV events stores prompts' tokens where any user of a node can read them, and shared ones outlast a free | not yet tried |  |
| data-at-rest-is-plain | The cache on disk is plain by default, and a key leaves older records, weights, and sessions' and tenants' names plain | no bug | By reading: Only the cache's records are promised encryption, once a key is given. docs/security.md and docs/tenants.md say so |
| flash-keeps-freed-blocks | Freed blocks stay in the flash without `discard` or `fstrim`, which the page on erasure does not say | no bug | By reading, the page was wrong: a node can only discard. docs/tenants.md now says what the flash needs to forget |
| http-port-is-open | The shipped settings serve metrics with models and namespaces to anybody, and sessions' and tenants' names to every local user | no bug | By reading: docs/security.md says what the port shows to whom, in 0.1.0 and today. No page promises to hide names without a token |
| revocation-has-gaps | A revoked certificate still works on nodes without the new list and on open connections to etcd, a renewed one stays valid, and etcd's own is never checked | no bug | By reading: docs/security.md and the runbook state all four limits, in 0.1.0 and today. A revocation is promised for one certificate, on the nodes that have the list, and on etcd after its restart |
| picker-is-unprotected | The picker sees every prompt, and has no TLS or authentication; the chart offers it as a Service | fixed | "Close gaps in revocations, keys and the picker's port" |
| one-engine-pins-everything | There is no byte quota by default and pins never time out, so one engine or its forked child can leave all others with `Full` | no bug | By reading: a view must keep its bytes, so a pin cannot time out. `Full` is the stated answer, and `engine_quota` bounds one engine |
| session-name-lets-anybody-replace-it | Whoever sends a session's name replaces its blocks with those of another prompt | no bug | An assumption: names are labels, not credentials. It costs misses, and no wrong block, since keys cover the prompt |
| pin-misses-checkpoints | Pinning a hybrid's session does not keep its earlier checkpoints | not yet tried |  |
| late-host-misses-after-a-start | After a stop of the whole cluster, turns miss what is on hosts that start over 10 s late | no bug | By reading: the runbook and the semantics give the 10 s, in 0.1.0 and today, and say to wait until every node is ready. The result is a miss while a holder is down |
| deployment-never-run | The image, the chart's pods, the systemd unit and etcd with users have never been deployed or tested (a risk) | not yet tried |  |

## Pages that disagree

| fault | what was admitted | state | test, fix or reason |
|---|---|---|---|
| Erasure from drives | tenants.md: done in two minutes. But semantics.md: begun by then. promises.md: a best effort | fixed | "Delete the cache's files in directories that it has left" |
| Freed blocks that come back | semantics.md: recovered lists are the one exception. But promises.md, policies.md, tenants.md: cut-off nodes too | open | `hosts_that_are_cut_off_together_mark_what_they_serve_after_a_drop` |
| When a session is freed | semantics.md: only in three cases. But tenants.md: retention deletes even pinned ones | no bug | By reading, the page was wrong: docs/semantics.md left out a tenant's retention, which the operator asks for, and now has it |
| Finding a put key | semantics.md: at once, with exceptions. But promises.md: a best effort, with fewer | fixed | "Have puts and turns notice what other chains and sessions hold" |
| Pinned sessions on full drives | disks.md: they stay. But policies.md: only at their home | no bug | By reading, both hold: docs/policies.md speaks of memory. `a_full_disk_evicts_the_idlest_session_from_its_tail_and_spares_a_pinned_one` tests the drives |
| Time to allow after SIGTERM | turnover.md: 30 s. But weights.md: ten minutes | no bug | By reading, the page was wrong: 30 s are for sessions, and the time for weights comes on top. docs/turnover.md now says so |
| A takeover | runbook.md: half a second. But overload.md, semantics.md: longer | no bug | By reading, the page was wrong: half a second is usual, and slowness breaks no promise. Large shards have their own known issues |
| Expiry | runbook.md: a dead host expires. But turnover.md: never on three hosts, or if drained | no bug | By reading, the page was wrong: docs/runbook.md left out the exceptions, which keep last copies. `hosts_that_a_shard_needs_never_expire` tests one |
| Expiry and drives | turnover.md: not while a drive group names it. But turnover.md: holders expire, and sessions are lost | no bug | By reading `Catalog::expire`, both hold: a holder expires only after its groups have replaced it. The loss itself is the row expiry-loses-sessions |
| A lost shard | semantics.md: recovers its lists. But tenants.md: not a tenant's that was ever erased | fixed | "Keep gone what was removed or erased, whichever members are lost". In a real try, an erased tenant's 14 later sessions were all recovered |
| Routed experts | the changelog: such engines do not load. But vllm.md: nor do they save | no bug | By reading, the page was wrong: they neither load nor save, and the changelog now says so |
| Rolling upgrades | runbook.md: a release works with the one before. But runbook.md: this one does not | no bug | By reading, the page was wrong: the rule holds unless the changelog says otherwise. The stop is a recorded cost |
| What an upgrade keeps | runbook.md: cached sessions. But semantics.md: none without `cache_disk` | no bug | By reading, the page was wrong: sessions outlast a stop only with a `cache_disk`, and docs/runbook.md now says so |
| Timeouts | semantics.md: every call ends by its own. But weights.md: a publish's bounds each wait | no bug | By reading, the page was wrong: a publish may send terabytes, so its timeout bounds each wait. docs/semantics.md now says so |
| A load's errors | weights.md: `Miss` or `Full`. But weights.md: `Unavailable` too | no bug | By reading, the page was wrong: a load gives `Unavailable` while a holder is only down, since a `Miss` would claim more than is known |
| Local hits | concepts.md: ask no other node. But semantics.md: by keys, the shard confirms | no bug | By reading, the page was wrong: a session's own resolve asks nobody, and a search by keys does. docs/concepts.md now says so |
| Packing | configuration.md: only with idle processors. But sizing.md: always, up to 50 Gbit/s | no bug | By reading, the page was wrong: `auto` always takes two processors, which is 50 Gbit/s. It affects only speed |
| Deleting a copy | semantics.md: once two others vouch. But turnover.md: up to eight are kept | no bug | By reading, the page was wrong: `Hosts::is_unsettled` counts `saved_copies` other hosts, which is the stronger of the two |

## Seen in independent tests

| fault | what was admitted | state | test, fix or reason |
|---|---|---|---|
| restarted-host-stays-unready | With two racks under load, a restarted host says that it is catching up for 25 s to over a minute | open | `restarted-host-stays-unready` |
| prune-outlasts-its-timeout | On a host that is cut off, a prune with a timeout of 2.5 s took 4.2 s | fixed | "Rely on saved weights only after fresh proof" |
| policy-moves-the-only-busy-session | The `sessions` policy moves a node's only busy session, which relieves nobody | fixed | [The entry](bugs/policy-moves-the-only-busy-session.md) |
