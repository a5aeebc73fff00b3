# The journal

One file for each decision: the problem, the options with their numbers, the choice, and the wrong guesses. Unless a file says otherwise, its
figures come from a busy machine, and only those taken side by side can be compared. [The second round, in one page](second-round.md) lists its decisions with their commits. [The fourth](the-fourth-round.md) has each of its goals, and what stands in the way.
[The faults that we had admitted](admitted-faults.md) says what has become of each.

## The main job

Decisions: [where its time goes](the-main-job.md), [tracing a request](tracing-a-request.md), [checking a byte once](checking-a-byte-once.md), [long sessions on two cores](two-cores.md), [why a byte costs more in the job](memory-is-the-limit.md), [overlapping requests](overlapping-requests.md), [the threads of a check](threads-of-a-check.md), [what a moved byte costs](cost-of-a-byte.md), [the slowest turns](the-slowest-turns.md), [fewer bytes for them](fewer-bytes-for-the-tail.md), [the oldest fetch first](oldest-fetch-first.md), [forks onto every host](forks-onto-every-host.md), [fetching runs](fetch.md), [twice as fast a fetch](a-faster-fetch.md), [relaying contexts](relaying-contexts.md), [spare copies](spare-copies.md), [the cost of a small turn](cost-of-a-turn.md), [the cost of upkeep](cost-of-upkeep.md), [overload](overload.md), [shedding and admission](shedding.md), [shedding conversations](shedding-conversations.md), [sharing cutoffs](sharing-cutoffs.md), [a backlog of turns](a-backlog-of-turns.md), [unknown keys](unknown-is-not-absent.md), [turns without a quorum](turns-without-a-quorum.md), [news of an outage](news-of-an-outage.md), [backing off from the dead](backing-off-from-the-dead.md), [routing by cost](routing-by-cost.md), [serving more](serving-more.md), [writes beside reads](writes-beside-reads.md).

**What its bugs taught.** A slow answer that is taken for "absent" adds load, and [can be wrong](bugs/branch-lets-a-losing-put-win.md). Work on the control thread must be paced, or [heartbeats queue behind it](bugs/resolve-flood-freezes-the-node.md).

## The directory

Decisions: [leases and fencing](fencing.md), [stretching the lease](adaptive-lease.md), [who owns shards](choice-of-owners.md), [saving it](saving-the-directory.md), [recovering a lost shard's lists](recovered-lists.md), [gray failures](gray-failures.md), [stored formats](stored-formats.md), [freeing idle records](freeing-idle-records.md), [living without a clock](living-without-a-clock.md), [what it lists](content-addressed-runs.md), [finding a prefix](prefix-index.md), [one index of keys](one-index.md), [one sparse index](sparse-index.md), [chains](chains.md), [plain puts](plain-puts.md), [a session's branches](branches.md), [blocks that end with a session](attachments.md), [keeping keys findable](keeping-keys-findable.md), [policies](policies.md).

**What its bugs taught.** Silence and refused connections prove nothing, about [a backup](bugs/lone-owner-loses-lists.md) or [a holder](bugs/one-reset-destroys-a-living-chain.md). A call that destroys must [name the exact life of its target](bugs/cancelled-free-hits-later-session.md). Hints that are pushed once get lost, so derive them from the records.

## Memory

Decisions: [one store](one-store.md), [the allocator](arena-allocator.md), [slabs or extents](slabs-or-extents.md), [page faults](page-faults.md), [waiting for room](waiting-for-room.md), [closing holes](closing-holes.md), [short of memory](short-of-memory.md), [evicting put blocks](evicting-put-blocks.md).

**What its bugs taught.** Find out whether evicting will help [before evicting](bugs/refused-block-evicts-everything.md). Hashing stored bytes afresh [makes rot look valid](bugs/turn-launders-rotten-block.md).

## Disks

Decisions: [the disk tier](disk-tier.md), [large chunks](large-chunks.md), [merging](merging.md), [recorded groups](drive-groups.md), [any parity](any-parity.md), [reconciling](reconciling-what-changed.md), [wear](spending-wear.md), [rewinds](rewinds.md), [a hybrid's state](state-is-not-a-cut.md), [the cache's files](cache-files.md), [on separate machines](disks-on-separate-machines.md), [losing hosts and racks](losing-hosts-and-racks.md), [marks](marks.md), [a holder at a real host's counts](no-stalls.md), [drives that have turned over](aging-drives.md), [reading small fragments](reading-small-fragments.md), [small chunks](small-chunks-on-disk.md), [what drives add to a turn](what-drives-add-to-a-turn.md), [drains and repairs](moving-fragments-in-packs.md).

**What its bugs taught.** Repair that news sets off [misses what it does not hear of](bugs/repair-may-miss-a-chunk.md). One loop that compares files with a record replaced three algorithms. Judge a drive by [the calls that have not returned](bugs/hung-drive.md). Whatever is written before it is listed [needs its own reason to stay](bugs/rewinds-copy-is-lost.md).

## Engines

Decisions: [the client](engine-client.md), [the gateway](engine-gateway.md), [ranks](one-record-for-all-ranks.md), [any number of ranks](one-cache-for-any-ranks.md), [their versions](one-version-for-all-ranks.md), [named requests](ranks-name-their-requests.md), [waiting by progress](waiting-by-progress.md), [long turns](what-a-long-turn-sends.md), [writing in place](writing-in-place.md), [socket or ring](socket-or-ring.md), [adapters](engine-adapters.md), [vLLM's releases and labels](following-vllm.md), [groups of layers](groups-from-the-engine.md), [SGLang's loads and sessions](sglang-by-operation.md), [lookups](lookups-between-steps.md), [registering the arena](registering-the-arena.md), [into the GPU](into-the-gpu.md), [loading weights](bugs/loader-copies-what-a-rank-skips.md), [streaming](streaming.md), [hybrid models](hybrid-models.md), [prefill and decode apart](prefill-and-decode-apart.md), [routers](routers.md).

**What its bugs taught.** Right bytes give wrong tokens if their name leaves something out, such as [the device](bugs/other-gpu-shares-the-namespace.md) or [a reload](bugs/reloaded-weights-poison-the-cache.md). Where identity is unknown, [refuse](bugs/unnamed-engines-mix-their-parts.md), also [a rank's](bugs/lmcache-servers-mix-ranks.md).

## Weights

Decisions: [saving](saving-weights.md), [the fan-out](fan-out.md), [open uploads and restarts](open-uploads-and-restarts.md), [versions for ever](versions-for-ever.md), [several writers](several-writers.md), [deltas](deltas.md), [compiled results](compiled-results.md), [loading during a publish](loading-during-a-publish.md), [the cache follows them](cache-follows-weights.md), [timing a training loop](timing-a-training-loop.md).

**What its bugs taught.** Give up a copy only on another host's fresh word. A stopping node [cannot assume that it will be back](bugs/last-holder-exits-cleanly.md). A place in a list [must be checked when the list changes](bugs/replica-runs-out-of-trackers.md).

## The network

Decisions: [links and rates](links-and-rates.md), [several cards](rails.md), [packing bf16](packing.md), [fp8, and cheaper packing](packing-fp8.md), [staging copies](staging-copies.md), [RDMA](rdma.md), [dead links](dead-links.md), [slow machines](slow-machines.md), [seats by commit times](seats-by-commit-times.md), [lost packets](lost-packets.md), [security](security.md), [revoking certificates](revoking-certificates.md), [talking to etcd](metadata-store.md).

**What its bugs taught.** A message on which data is deleted [must stay inside TLS](bugs/receipt-is-forged-on-the-wire.md). Firewalls [forget](bugs/forgotten-busy-stream-stalls-a-read.md) and [reset](bugs/rejected-link-gets-no-relay.md) the connections of living hosts.

## Operating

Decisions: [sizing](sizing.md), [looking at a cluster](looking-at-a-cluster.md), [restoring the catalog](restoring-the-catalog.md), [rolling restarts](rolling-restarts.md), [upgrades](upgrades.md), [the soak](the-soak.md), [threads after a burst](threads-after-a-burst.md), [hosts that leave](hosts-that-leave.md), [a thousand hosts](a-thousand-hosts.md), [many leaving at once](many-hosts-leave.md), [tenants](tenants.md), [explaining a miss](explaining-misses.md), [a stranger's trial](a-strangers-trial.md), [Kubernetes](kubernetes.md).

**What its bugs taught.** A drain must check [what its target really has](bugs/drain-drops-tail.md). An etcd that has lost writes can repeat its revisions, so [note each write on a disk first](bugs/rollback-without-a-witness.md). A tenant hides in a namespace, so [every comparison must know of it](bugs/tenants-were-forgotten.md).

## Testing

Decisions: [the first build](first-build.md), [local clusters](local-clusters.md), [the replayer](replayer.md), [replaying Estuary](replaying-estuary.md), [replaying in shares](replaying-in-shares.md), [replaying keys and disks](replaying-keys-and-disks.md), [the simulator](simulator.md), [simulating whole nodes](whole-node-simulator.md), [CI side by side](ci-side-by-side.md), [CI on eight cores](ci-on-eight-cores.md), [how a replay is scored](how-a-replay-is-scored.md). The outside checker needs [a patch](outside-checker-since-98f251a8.patch) for this release.

**What its bugs taught.** A check finds only [the faults that it injects](bugs/checks-lacked-faults.md), and [each excuse in its judge](bugs/judge-excuses-too-much.md) can hide a bug. A test that plants damage [races with whatever mends it](bugs/scrubber-finds-a-tests-rot.md).

## Figures

See [Estuary's baseline](estuary-baseline.md), [what the fixes cost](cost-of-the-fixes.md), [the last measurements](final-measurements.md), [the first round's benchmarks](first-round-benchmarks.md), [the second round's](second-round-benchmarks.md), [the third's](third-round-benchmarks.md), [every run on separate machines](runs-on-separate-machines.md), [a fleet on them](a-fleet-on-separate-machines.md), [1,152 hosts on them](a-second-fleet.md) and [again](a-third-fleet.md), [this release beside the last](fourth-round-benchmarks.md), [evidence for the promises](evidence-for-the-promises.md), [runs of the checks](runs-of-the-checks.md), [the last check of this release](the-last-check.md), [an hour of campaigns](an-hour-of-campaigns.md).

## Bugs

Each has a file in the folder `bugs`, with its cause, its fix and what that costs. Earlier ones were found by [simulation](bugs-found-by-simulation.md), by [checking](bugs-found-by-checking.md), by [fuzzing](bugs-found-by-fuzzing.md), by [reading](bugs-found-by-reading.md); [checks before the store](earlier-checks.md).

Retries can keep a fleet late: [late owners get a storm of questions](bugs/late-owners-get-a-storm-of-questions.md).
