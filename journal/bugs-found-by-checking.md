# Bugs found by `tensorkeel check`

The checker was written from the documents and the public client ([docs/checks.md](../docs/checks.md)). The node's code was read only
after a violation, to find its cause. Each violation was put down to the system, the documents or the checker.

## The system was wrong

**A superseded handle resolved to its successor's blocks** (promise 2; the first run, after 25 s).

    host-3  open: epoch 7035, 6 blocks
    host-3  truncate to 3: Unconfirmed, and it landed
    host-0  open: 3 blocks; append 3 more
    host-1  move to host-3
    host-3  resolve on the handle of epoch 7035: the 3 old blocks, then host-0's 3

A copy gave an old handle its first `handle.len` blocks unless a *later* epoch had truncated. That trusts a handle to know of its own
truncates, which it does not after `Unconfirmed`. Now a truncate in the handle's own epoch counts too, so such a handle gets a miss.
Test: `a_handle_that_never_heard_of_its_truncate_is_not_given_its_successors_blocks`. A first attempt at a test on real processes paused the
node to make the truncate unconfirmed, but then it did not land, so that test could not reach the bug.

**A node aborted when its log could not be written** (5 of 10 runs, each at a full disk). The logging library reports a failed write
with `eprintln!`, which panics if that fails too, and a node aborts on a panic. Such failures are now ignored.
Test: `a_node_whose_log_cannot_be_written_goes_on_serving`.

**A stopping host took sessions from their new homes** (2 of 20 runs, with 59 stops in all).

    host-0  gets SIGTERM, and is the session's home
    host-3  move to host-1: acknowledged
    host-1  home, a second later: host-2

The old home looked the session up and then ordered an heir to take it, wherever it lived by then. No block was lost, but an acknowledged move was undone
and a healthy engine's handle superseded. The order now names the leaving node, and an heir that finds another home only copies.
Test: `a_stopping_host_leaves_alone_the_sessions_that_have_found_another_home`.

**A local cluster could not restart a process that had crashed** (5 of 10 runs, when etcd ended on its full disk). `kill` took the crash for "not
running" and kept the dead child, so the next start failed with "already running". The fault `etcd_full_disk` covers it.

**A restarted node answered before it knew its peers** (found by a second recorder, through Python, several times a run). For some milliseconds a move or
a prefetch failed as a bad argument, "the cluster has no node called host-3", and once a key that other hosts held was missed. `check` had taken any such error for a
refusal; now it counts as wrong, except in an append, whose position an unconfirmed truncate may have left beyond the end. The node reads the members and shards before it serves.
Test: `a_restarted_node_knows_its_peers_by_its_first_answer`, which failed before the fix.

**A namespace held 9 MiB under a quota of 8** (the second recorder, once). Only sealed runs counted, so fetches that began together were each admitted against the same room.
A fetch now holds an allowance until it is sealed. Test: `runs_that_are_on_their_way_together_stay_within_a_quota`, which held eight times its quota before the fix.

## The documents were wrong

- **A fork onto an existing child** with exactly the same blocks opens that child, where the documents said that a fork creates. That is what makes a fork
  safe to repeat, so the documents and the model now say it. Any other existing child must still refuse.
- **Sessions vanished** in 6 of 10 runs of 100 s. A home frees a session once it has evicted all of it and has not used it for a minute, while the documents
  said that only a truncate or a free shortens one. Without that, abandoned sessions would fill the directory, so it stays and is documented. The model
  allows it only for a session with blocks that nobody has opened for a minute. It cannot see eviction, so it says nothing about the survival of such a list.

## The checker was wrong

| what it did | how it showed | now |
|---|---|---|
| Took a read that missed as one that may not have happened | Three doctored records passed | It is a certain step |
| Let a session expire just after the open that ended its idle minute | A doctored record passed | It must precede that open's epoch |
| Took the last token that it had seen for the newest | False `fenced` while its own watch sat on a paused etcd member | It catches up before a partition heals; in an isolation it judges the lone host |
| Filled arenas with blocks of 16 KiB at least | False leaks of a few put blocks, since a request that cannot fit evicts nothing | It goes down to 16 bytes, and still demands zero |
| Let the load ask for the shard that a probe had just damaged, on that host | Wrong bytes, as documented for a local hit | The probe's versions are its own |

## A second reading of those changes

| change | was the old check wrong? | is the new one as strict? |
|---|---|---|
| A fork may open a child with the same blocks | It followed the documents, which changed | Yes: it is an open, and other blocks must refuse |
| An idle session may expire | The same | It was not: any list that was idle for a minute could be lost unnoticed, which is most of what the finale reads. A run now leaves a pinned session behind each second, and those may not expire |
| Only the lone host of an isolation is judged | Only while the watch lagged | It was not. Now the watch catches up before an isolation ends, and both sides are judged unless etcd is failing too |
| Arenas are filled to 16 bytes | Yes | Yes: it still demands zero |
| The load leaves the damaged shard alone | Yes: a local hit is not hashed | Yes, but for chance loads from other hosts. The probe makes one itself |

## A hang-up

In the first campaign, seed 1019, a paused engine was ended by SIGHUP about 10 s into the run, so it could not compare its views. Nothing in the project sends
that signal. The shell that had started the campaign had just exited, and the kernel sends SIGHUP to an orphaned process group with a stopped member, but that
should have ended the other runs too. It did not recur in the second campaign, whose shell stayed.

It was later reproduced with a script that has one paused and one running child, and whose shell exits: on this kernel only the paused child died of SIGHUP.
With that child in a process group of its own, none did. The checker's engine now has one.

## The store and the disk tier

Somebody who wrote neither turned the `memory` policy on in the check, and added owed hits, conversations by key and cache disks. All runs were of the development profile, with overflow checks, on a machine of 32 cores
with a load average of 50 to 350.

**A late declaration pinned a deleted version for good** (seed 17001). A rollout's order waited at a paused host and landed after a withdrawal from another. An unconfirmed call may do that, but the version was then deleted, and nobody
withdraws what is no longer listed. Only a restart dropped such declarations. Now a node that has any watches the uploads, and drops them at once. Asking the sender whether it still waits would not have covered a sender that was itself paused.

**A node aborted while it planned its spares** (seed 18001). A standby held more than its rewound session had left, and a subtraction overflowed. A release build wraps there, and comes to no harm.

**An overfilled host evicted sessions while the others had room** (`--memory snug`, seed 18003). There were three causes, and the last remains.

| cause | now | missed hits in that run |
|---|---|---|
| A session that had migrated was passed over for as long as memory stayed short, even once its next turn had brought it back | It is passed over only until it is used again | 148 before, 317 after |
| The busiest quarter never migrated. That is counted in sessions, so among many tiny idle ones it holds nearly all of the memory | It goes as a last resort, to a node with ample room | 11, in 45 s instead of 60 |
| Turns in flight needed more than the arena. At one eviction 22 of 32 MiB were awaited, and every session of any size was pinned or waiting to grow | [Turns are admitted](shedding.md#the-evictions-of-a-snug-host), and two further causes were found | |

The first fix alone showed no gain. Its cause was read from the code, and has a test. The other two were read from a log of each round and each eviction.

**A key without its prefix is missed while its hints change hands** (seeds 18003, 18007 and 18009), also in a drain or when a policy moves a shard. The new keeper starts empty, and the old one and the homes wait 0.4 s before they tell it.
The documents said that a lost hint costs a miss, but named only a failure. They now name this too, and the judge excuses such a miss within 1.5 s of a change of owner. That excuses all seven misses of the two roomy runs,
and takes 2% to 4% of the owed hits out of the count. Passing the hints on before the shard would make the excuse needless, and [later did](keeping-keys-findable.md#hints-in-a-handover).

**A node answered `Full` although it could have evicted** (seed 18014, `--disks slow`). Two hosts kept 64 bytes through the finale. A reservation counts its padding, and what could be evicted did not, so an idle manifest
of 48 bytes seemed too small for a block of 16. A unit test shows that; that it was the cause in this run is inferred from the sizes. Weights now count with their padding. Chunks still do not, which matters only for tiny blocks.

**Keys are missed from another host after an earlier fault** (seeds 18013 and 18016, four times; [mended later](keeping-keys-findable.md#inherited-chunks)). Each conversation had been whole on its host since several nodes were killed or an arena was filled. Three had then been rewound.
Presumably the chain that owned the first blocks had gone, with its link and its hints. A later chain that inherits them announces only its own. The judge was left as it is.

**A third host missed keys that two had just put with the same bytes** (seeds 18013 and 18022, once each; [mended later](keeping-keys-findable.md#a-lookup-that-met-a-handover)). Both puts had returned, and the miss took 3 to 4 ms. No fault was within 2 s; in the second a shard changed hands at that moment.
About 7,000 such races without faults or rewinds, half of them with the same bytes, did not repeat it.

### The runs

Each had the fixes that were known by then. The first is of the check as it was before, and repeats the seed that d72e437 had failed.

| seed | flags | run time | operations | faults | violations |
|---|---|---|---|---|---|
| 16001 | `--secure --rate 3000`, at 0e372ad | 3,621 s | 8,229,495 | 2,940 | 0 |
| 18001 | | 91 s, and 324 s after the fix | 580,297 | 296 | the abort, and then 0 |
| 17001 | `--no-migration` | 104 s | 141,084 | 65 | 0 |
| 18004, 18005, 18012 | `--disks large` | 1,081 s | 1,431,356 | 355 | 0 |
| 18010, 18017 | the same, `--secure`, one with `--scale 4` | 963 s | 1,292,357 | 326 | 0 |
| 18006, 18015 | `--disks full` | 1,012 s | 1,542,061 | 454 | 0 |
| 18008, 18014 | `--disks slow` | 920 s | 752,764 | 248 | 0, and the 64 bytes |
| 18002, 18007, 18009 | `--memory roomy`, the last with disks | 918 s | 680,441 | 318 | 0, and 4 and 3 lone keys |
| 18013, 18016 | `--memory roomy` | 1,157 s | 748,179 | 502 | 5 and 2 missed hits |
| 18003, six times | `--memory snug` | 383 s | 228,397 | 209 | 153, 148, 317, 47, 11 and 22 missed hits |
| 18011 | `--memory snug --disks large` | 210 s | 92,386 | 68 | 0 |

[docs/checks.md](runs-of-the-checks.md#the-last-long-runs) has the last ones. Three faults were also planted in the node, and each was reported in a run of under 30 s of load: an erasure that writes nothing,
hints that are sent after 1.6 s, and a loser that is told that it has won.

### A second reading of the tests that changed with the store

| change | as strict as the documents? |
|---|---|
| A key from the middle is found *eventually* on another host | No: it allows a minute for a second. The tests assert no speed, so `check` judges the second |
| A silent holder's later keys go with those that were replaced | Yes, but the documents are weaker than they were |
| Chains are evicted by chunks, and nothing counts their records | Yes. The finale demands an empty directory |
| A duplicate's eviction was tested only for a conversation that had moved | No. The test for a reader's duplicate is back |
| `admission.rs` waits for a counter, with `release_wait` set to an hour | Yes, and it no longer tries again until it passes. The open's own wait has left both the test and the documents |
| A survey is awaited instead of a sleep | Yes: the counter rises when a round has ended |
| A move to an unknown node is `Unavailable` | Yes: nothing was written. A misspelt name now looks retryable |
| The tests of fetches | Yes, with one more assertion and one more test |
| `home` may miss while the session's own home is forgotten | Yes. With the `memory` policy on, any session may have migrated to that host |
| The replayer's check of requests | No: it accepted the bytes of a put that had been refused. Mended. On several machines all writers offer the same bytes, so a loser cannot be seen there |
| The soak's rule for etcd | Stricter for records and history, and looser for pages, as [it says](the-soak.md#pages-were-the-wrong-measure). It missed leases |

The design allowed two things about keys to weaken. These have weakened too, and `docs/promises.md` says each:

- Storing a key again drops the blocks that followed it in its chain. A holder loses its keys after half a second of silence instead of one.
- A key without its prefix is missed for longer than a second if its hint is lost. Hosts say again only what they have in memory, so one that is only on disk stays missed. That has [since been mended](keeping-keys-findable.md).
- A session's blocks may be found short for five seconds behind keys that were put too.

## Packed blocks, and stops under load

No fault test had contents that pack, and none killed a node in its stop. `tests/cluster/recorded` was written for both, by somebody who wrote none of the node.
Its 28 runs, with 27 seeds on an overloaded machine, had no violation: 53,753 changes, of which 643 were unconfirmed, 5,816 puts and 291,866 blocks compared.
The first 13 runs lacked the signals that come apart, and their kill may have come after the node's exit. The others killed 30 nodes in their stop.

Every list came back after a stop, but not every block. After a stop or a series of faults, 172 of 12,685 listed blocks were missed, and at most 13 at a time. That is allowed.

The cause was looked for later, in 16 clean stops under load with 8 new seeds. They missed 17 of 2,722 listed blocks, and **all 17 belonged to unconfirmed appends**:
the append had reached its shard as that stopped, the reply never came, and a node writes a chunk only once it has the reply. No acknowledged block was missed.
The first guess, that a node's last fragments find their holders gone, does happen but lost nothing, since parity covers one holder and the writer cuts a narrower stripe for more.
Writing chunks whose fate is unknown would mend these misses too. It was not done, because their callers were promised nothing.

Reading the stop showed a real loss, which these fast drives could not. The flush of 20 s ended as soon as the queue was empty, often at the signal, and all that was acknowledged
after that had 2 s. Now the 20 s hold for it too. Stops in which a node is killed, and the series of faults, were not looked into.

### A second reading of further changes

| change | is it as strict, and can it fail? |
|---|---|
| The simulator bounds a dead sender's write by its last token | Stricter: it only takes orders away from the search. Nothing showed that the bound bites, so it now has a test |
| The simulator's check that a saved shard survives | New, and three safeguards trip it. It took its wait from the protocol, and now has the documents' figure. It excuses any loss after that wait, even with every member up. Only the stories in `shutdowns.rs` would notice that |
| A handoff fails if a third host has opened the session | **It did so only for a whole home.** One that had evicted its tail still gave its copy up for a spare. Mended. Found by reading, and no run has lost a block that way. A client's move has no such terms, so promise 4 was not touched |
| `memory_pressure` for the second recorder | Only for rolling restarts and slow calls. It has no kill, partition, weights, old handle or caller in haste. It accepted extra blocks, never looked at a view twice, and took a `Miss` for a mere failed call. Those three are mended |
| The disk's test of power loss | Yes. It had counted its own reads, and so could never end. It fails without the checksum of a record's body |
| Packing of ascending bit patterns | Yes. It requires that they are packed, and fails if the decoder drops one bit |
| The control of poisoning in vLLM | Yes, by reading: if it did not hide the failure, it would fail. For the hybrid model, rounding alone might make the tokens differ |
| Hybrid models are compared with vLLM given the same earlier turns | Yes, by reading: tokens must be equal, a comparison with a cold run remains, and an altered state changes the tokens |
| The tests of handovers in vLLM | They can fail, by reading. Under load a fault lasts for six turns of six clients, so all of those may have begun before it. It now lasts for twelve, which has not been run |
| The simulator's check of migration, since chains go only to a node with a third available | Yes, but it seldom bites: if chains never migrate, 4 of 3,000 seeds fail and none of the 200 in `make test`. Those four are now a test. Without chains it is the same check. With them, a session's eviction is now judged even after a chain's, and a chain must still migrate if a peer has had a third available. As the policy says, a chain's eviction no longer has to wait for a fuller peer. Nothing checks that chains stay away from such a peer, and the node tests the third only once a round, for the emptiest peer |
| The test of a standby that gives way, since heads are no longer spread | Yes, by reading: it demanded exact amounts on each host as before, though one host had to give way where three had to. Heads have since come back, with their test |
| `Handoff::was_home` | The fix is right, by reading: it only adds failures, for a home that was overtaken. **Its test was weaker than the fix**: it built the terms by hand, so it passed even if `Handoff::of` said so only of a whole home, which was the bug. That now has a test |

### Changes that a second reading found too loose

Neither has been tightened yet.

| change | what it lets through |
|---|---|
| The check excuses a missed lone key near a change of owner (4bc7c72) | It does so for any shard and not only the key's, for 1.5 s on both sides where the promise has 1 s, and on the key's own host too. The promise was widened with it, to planned handovers. Handing the hints over with the shard would make both needless |
| The test of the flush at a stop (fb24ec2) | The fix is right. But the test passes if no append is acknowledged, it counts fragments instead of naming them, and only a sleep puts its append after the signal |

The same reading found the changed Python test of racing puts and the test of strangers as strict as before. Fixtures that count bytes now switch the `sessions` policy off, because it moved their sessions when set-up was slow.
`check` does so too, so it may be that no fault test runs with that policy on.

## Turns, streams and limits

The check learned `turn`, streams and fetch limits, and three more episodes: a stranded shard, a crowd on one context, and a policy that moves sessions while a host fails.

### What it found in the system

| seed | seen | cause | fix |
|---|---|---|---|
| 21413 | **Two views changed while they were held**, both across a SIGTERM on slow links | An exiting node dropped its tasks, and with them the engines' pins. A thread that was still fetching then sealed its chunk, and wrote its manifest where a view's had been | An exit leaks the pins |
| 21211 | **Freed blocks stayed on a disk** | Bits were flipped under a running node. An erasure scanned the segment, passed over the rotten pieces, and wrote a summary without them. The next start took their space for zeros | No summary is written unless it lists every piece |
| 21010, 21014, 21017, 21018, 21111 | A fallen-back append was told that it had lost, and its bytes were served later | Its put was begun again at another key, and lost there. The first attempt landed when its shard came back | Such an append is `Unconfirmed` |
| 21012, 21113 | A turn on a paused node took twice its timeout | It asked whether the shard was down with a fresh timeout | One deadline |

The first two causes were read from the code and the records. Each fix has a test that fails without it. The first was [reproduced later](#the-view-that-changed).

### What is left

**`--memory snug` still misses owed blocks, with disks too.** Five of six runs did. In 21215 a host evicted whole sessions one or two seconds after it had been overfilled, while another was drained.
With disks, most misses were of keys that had lived through several drains and restarts. Neither cause has been traced.

**The check owes a hit to a handle whose shard was lost** (21013, 21214). Two of the group were killed, the next open began a new generation, and the old handle then missed.
The documents call such a session lost, so the check asked too much. [That rule is now narrower](#longer-runs-and-a-third-reading).

**The finale is slow with large arenas.** With `--memory roomy --scale 8` it took ten minutes, and was last seen filling them.

### Where the new checks were wrong

- They held `arriving` of an unfinished stream to be exact (21011, 21118). It is at least 1 until the last batch, and the documents promise only that batch's count. The keys are compared as before.
  The message did not say whether the count or a key was wrong, so that cause is inferred. It now does, and neither has come again.
- They knew no cause for a fallback in a drain with etcd paused (21115). A shard that is sealed for a handover is silent until etcd is back, and the turns had waited their second.

### Planted faults

| planted in the node | reported |
|---|---|
| A stream skips one chunk in fifty | 19 times in 45 s |
| Resolves by keys are shed without a limit | 2,329 times in 45 s |
| A shard counts as down after 0.1 s | 8 times in 45 s |

A node that logged its referrals made 86 in 90 s with `--memory roomy` on links of 20 MB/s, and 149 with `--scale 8` at 100 MB/s. So crowds are relayed there. Both runs were clean.

### The runs

Two or three ran side by side on eight cores, in the development profile, for 180 to 200 s each. Later rows are of later builds.

| seed | flags | operations | faults | fallbacks | violations |
|---|---|---|---|---|---|
| 21010 | `--secure` | 358,547 | 108 | 163 | 1, the put |
| 21011 | `--disks large` | 287,805 | 66 | 246 | 1, `arriving` |
| 21012 | 20 MB/s | 276,240 | 126 | 209 | 1, the timeout |
| 21013 | `roomy` | 143,518 | 66 | 96 | 1, a lost shard |
| 21014 | `roomy --disks large` | 151,323 | 57 | 206 | 1, the put |
| 21015 | `snug` | 116,867 | 144 | 0 | 58 of 24,239 owed hits |
| 21016 | `--no-migration` | 341,915 | 129 | 241 | 0 |
| 21017 | | 482,738 | 131 | 244 | 1, the put |
| 21018 | `--disks full` | 202,908 | 93 | 363 | 1, the put |
| 21110 | `--secure` | 364,441 | 128 | 260 | 0 |
| 21111 | `--disks large` | 285,943 | 96 | 389 | 2, the put |
| 21112 | `--scale 8`, 200 MB/s | 129,690 | 131 | 228 | 0 |
| 21113 | `roomy` | 152,894 | 68 | 65 | 1, the timeout |
| 21114 | `roomy --disks large` | 143,877 | 43 | 32 | 0 |
| 21115 | `snug` | 119,848 | 141 | 4 | 4, etcd; no miss |
| 21116 | `roomy --scale 8`, 300 MB/s | 115,227 | 44 | 67 | 0 |
| 21117 | `roomy --secure` | 143,027 | 50 | 121 | 0 |
| 21118 | `snug --disks large` | 121,664 | 82 | 0 | 25 of 23,063 owed hits; 1, `arriving` |
| 21210 | `--secure` | 355,420 | 106 | 175 | 0 |
| 21211 | `--disks large` | 303,307 | 52 | 139 | 1, the erasure |
| 21212 | `--scale 8`, 100 MB/s | 125,639 | 125 | 173 | 0 |
| 21213 | `roomy` | 152,294 | 64 | 99 | 0 |
| 21214 | `roomy --disks large` | 146,968 | 49 | 222 | 2, a lost shard |
| 21215 | `snug` | 116,063 | 133 | 0 | 17 of 24,277 owed hits |
| 21216 | `roomy`, 20 MB/s | 114,514 | 58 | 80 | 0 |
| 21217 | | 516,485 | 113 | 182 | 0 |
| 21218 | `snug --disks large` | 123,924 | 82 | 0 | 34 of 25,381 owed hits |
| 21410 | `--secure` | 390,699 | 110 | 213 | 0 |
| 21411 | `--disks large` | 312,188 | 102 | 329 | 0 |
| 21413 | `roomy`, 20 MB/s | 164,025 | 60 | 157 | 2, the views |
| 21414 | `--disks slow --no-migration` | 239,785 | 61 | 397 | 0 |
| 21415 | `snug` | 131,260 | 141 | 0 | 33 of 26,664 owed hits |
| 21211, after its fix | `--disks large` | 281,217 | 59 | 182 | 0 |
| 21514 | `roomy --disks large --secure` | 139,218 | 53 | 198 | 0 |
| 21516 | `--disks full` | 274,059 | 93 | 270 | 0 |

[The checks' page](runs-of-the-checks.md#the-last-long-runs) has the runs after the last fix.
The simulator failed none of 56,000 new seeds (from 21000000, 21100000 and 21300000), nor of 24,000 with `--memory` (from 21200000 and 21400000).

### A second reading of the tests that changed since 15cabc5

| change | verdict |
|---|---|
| No excuse for a shard that changes hands (e493a41) | Stricter |
| The flush at a stop (d52e5b3) | Stricter. Both new tests need an acknowledged append, and wait for the drain instead of sleeping. They still count fragments |
| SGLang's refusal (7b34aa6) | Looser: it no longer showed that the server ends with our reason. That test is back |
| Heads (663174f), Transformers' hybrids (6e6816c), the next protocol version (c3f544c), what busy drives admit (dbeca35, 62c03e4), packed sizes (6b77bbd) | They follow a change of design, and are as exact |
| A later repair in the test of a silent holder (8cb426f) | As strict. It keeps the 30 s that the test had |
| Streams' first batch that is not empty (f6b2623) | Slightly looser for the old ways, whose first batch is never empty. The check now demands that |
| The router's events (3435165), the moves in the tests of hints (94aaa97), more memory for the streaming crowd (442c093) | As strict |
| `tests/cluster/agents.rs` | As strict as the documents. It excuses only `Moved`, and errors of a turn whose own host left meanwhile. Every present host must go on serving. Its earlier routing was never committed, so the two were not compared |

## Longer runs, and a third reading

No run showed wrong bytes, a wrong list, a broken fence or a lost version. Only `--memory snug` missed what the documents owe.

### The view that changed

`tests/cluster/exits.rs` holds a view of a freed session, and sends its node SIGTERM while that fetches 1,600 small chunks on a link of 20 MiB/s.
The view then listed other blocks in **42 of 300 exits on the parent of bc5040c, and in none of 300 on 4d8bce8**. Its node's exit is the cause, as had been read from the code.

### The runs, of up to fifteen minutes

Up to three ran side by side on eight cores, in the development profile. `roomy` had `--rate 500`, and `snug` 300. 9d01b91 differs from 4d8bce8 only in the check's rules.

| seed | flags | seconds | operations | faults | violations | commit |
|---|---|---|---|---|---|---|
| 22001 | `--secure --disks large` | 916 | 3,514,925 | 329 | 0 | 4d8bce8 |
| 22002 | `--secure` | 915 | 3,794,472 | 589 | 0 | 4d8bce8 |
| 22003 | `--disks full` | 907 | 3,638,211 | 388 | 0 | 4d8bce8 |
| 22004 | `--disks slow` | 925 | 1,959,515 | 294 | 0 | 4d8bce8 |
| 22005 | `roomy` | 907 | 721,332 | 314 | 1 of 68,730 owed hits, a lost shard | 4d8bce8 |
| 22006 | `roomy --disks large`, 20 MB/s | 911 | 717,413 | 239 | 2 of 62,390, a lost shard | 4d8bce8 |
| 22007 | `roomy`, 20 MB/s | 603 | 478,365 | 222 | 0 | 9d01b91 |
| 22011 | `roomy --disks slow` | 430 | 317,987 | 85 | 0 | 9d01b91 |
| 22012 | `roomy --secure --disks large` | 509 | 402,541 | 151 | 0 | 9d01b91 |
| 22013 | `--rate 1500`, 20 MB/s | 506 | 762,661 | 333 | 0 | 9d01b91 |
| 22014 | `--no-migration` | 504 | 2,070,611 | 341 | 0 | 9d01b91 |
| 22015 | `roomy` | 506 | 402,646 | 171 | 0 | 9d01b91 |
| 22016 | `snug` | 507 | 324,148 | 380 | **36** of 66,746 | 9d01b91 |
| 22021 | `--secure --disks large` | 363 | 1,308,601 | 146 | 0 | e8fa85f |
| 22022 | `--secure` | 305 | 1,295,425 | 224 | 0 | e8fa85f |
| 22023 | `--disks full` | 304 | 1,220,536 | 142 | 0 | e8fa85f |
| 22024 | `--disks slow` | 339 | 644,666 | 86 | 0 | e8fa85f |
| 22025 | `roomy` | 308 | 235,924 | 131 | 0 | e8fa85f |
| 22026 | `roomy --disks large`, 20 MB/s | 311 | 255,361 | 80 | 0 | e8fa85f |
| 22027 | `snug` | 305 | 194,515 | 228 | 0 of 36,676 | e8fa85f |
| 22028 | `snug` | 310 | 198,811 | 234 | 0 of 42,583 | e8fa85f |
| 22029 | `snug --disks large` | 306 | 194,444 | 139 | **43** of 39,721 | e8fa85f |

e8fa85f has [both fixes for snug hosts](shedding.md#four-snug-hosts-are-nearly-full). In 22029 nothing was missed for 168 s. The first miss came 2.7 s into a drain that began with etcd paused,
before the drained host was wiped. Most of the rest were of keys, in the next 35 s. Later runs of that seed showed [drives that were full of freed blocks](shedding.md#with-disks-and-on-starved-processors).

In 22005 and 22006 two hosts were killed together, the shard began a new generation, and a handle of the earlier one missed. The documents allow that.
Such a handle is now owed nothing once the new token is out. With the handles added to both records, those three misses are excused.

On 4d8bce8, the simulator failed none of 30,000 seeds from 22000000, nor of 12,000 with `--memory` from 22100000. The `recorded` tests passed with each seed from 22201 to 22220.

### A third reading of changed tests

| change | verdict |
|---|---|
| etcd excuses a fallback (45698f7) | **Too loose.** Any outage excused every shard, although sessions must go on without etcd. Now the shard must have got a token within 1.5 s of the outage. Judged again so, 22001 to 22006 show no other violation |
| Only a stream's last batch counts the rest (45698f7) | Right, but it also let a turn count more blocks than it asked for. That bound is back, and no batch may have both missed and arriving blocks |
| Hints are awaited on another host (c638c55) | Stricter: the old wait was void on the chain's new home. It allows 60 s where the documents say one, as it did before. Sixty runs took 0.48 to 0.65 s |
| A standby's rate (9a09082) | As strict, with a window of the same width. But no test of the planner failed without the cap on what is saved up. One does now, and the setting names the burst |
| Packed sizes (6b77bbd) | As strict. Each window has moved and kept its width, but for two bytes |
| vLLM's streams and router (442c093, 3435165) | As strict, by reading alone. The router's test no longer retries a `Full`, and a freed session's `GPU` copy is withdrawn as the guide says. The streams' larger memory only rules out evictions, which are allowed |

## Half an hour in one run, and a fourth reading

These ran on 32 cores that others overloaded: the load average was 100 to 280. No run showed wrong bytes, a wrong list, a broken fence or a lost version. Three failed otherwise.

| seed | flags | seconds | operations | faults | violations | nodes of |
|---|---|---|---|---|---|---|
| 31001 | `--secure --disks large` | 1,819 | 6,320,038 | 531 | **2**, in one of 15 stops of the cluster | f5a7baf |
| 31006 | `roomy --secure --disks large`, 20 MB/s | 489 | 274,879 | 92 | 0 | f5a7baf |
| 31007 | `snug` | 490 | 217,151 | 150 | **67** of 20,196 owed hits, and **23** fallbacks | f5a7baf |
| 31013 | `--secure --disks full` | 625 | 1,305,070 | 186 | **1** fallback | 5c3ed0b |
| 31014, 31015 | `--secure --disks large` | 489 | 2,120,786 | 148 | 0 | a later commit, with the probe below |

- **31001.** A session and a chain that were written just before a stop were missed after it. Their host had been paused five seconds earlier, and had logged that its drives were behind.
  Of the 436 blocks that it took in its last two seconds, 6 were seen again, against about one in nine on the other hosts. The documents allow drives that are behind to leave blocks out, and the probe never asked.
  It now writes again until the host's count of such bytes stands still, for up to 30 s, and then demands what it did before. The count was not recorded, so this cause is inferred.
- **31007.** The misses were not traced, and look like [those of other snug runs](shedding.md#the-evictions-of-a-snug-host). The fallbacks came mostly while shards changed hands, and lookups in etcd then took 1 to 2 s.
  A shard stays sealed until etcd has answered. The check notes a node that stands still, but not etcd. Its rule was left as it is.
- **31013.** A turn fell back 1.6 s after a pause of two hosts had ended, where 1.5 s are allowed. Three nodes stood still during it. That rule was left too.

The run of 30 minutes took 2.5 GB of memory at its peak, and its record has 1.85 GB. The simulator failed none of 4,000 seeds from 31000000, nor of 2,000 with `--memory` from 31100000. It does 20 seeds a second on a core.

### The soak, with and without disks

Both are of f5a7baf, and had no wrong block or failed turn. The figures are medians of a node in each third.

| | resident, MB | heap, MB | descriptors | verdict |
|---|---|---|---|---|
| `--seed 31002` | 18.3, 18.5, 18.6 | 11.6, 11.9, 11.9 | 82, 83, 85 | passed |
| `--seed 31005 --disk 32 --minutes 24` | 117, 145, 195 | 20.2, 21.4, 23.1 | 191, 254, 332 | **failed**, also on the directory's entries and etcd's pages |

The second had 184 takeovers and 5,370 fallbacks, as the machine starved. That may explain the entries and etcd's pages, which rose only in its last minutes. Resident memory rose throughout.
One node had 48 serving threads and 262 sockets, and 141 MB in the part of mimalloc's mapping that `fringe` does not tend. We suspect pooled streams and the pages of those threads, which have bounds. **That was not shown, nor where it ends.**
With blocks of 64 bytes and disks that were always full, the hosts wrote 74 GB for 2.5 GB appended.

### A client of its own, across real partitions

A throwaway client in Python recorded every call on five hosts with certificates and disks, each in a network namespace of its own. Its judge knew nothing of the faults, and used no wall clock.
Three runs of 3 to 5 minutes had partitions both ways and one way, an outage of etcd, pauses, kills of one, two and all hosts, an empty disk and a stop of the cluster.
Their 177,490 calls broke none of the five promises. The judge found each of 13 planted violations.

### A fourth reading of the rules

| rule | verdict |
|---|---|
| A handle is owed nothing once its shard is lost (9d01b91) | **Too loose.** It relied on the check of tokens, which took two SIGTERMs or drains for deaths. So a rolling restart could have lost a shard unnoticed. It also excused a miss up to 1.5 s before the deaths. Now one of the two deaths must be unplanned, and both must precede the miss |
| etcd excuses only a shard that changes hands, and a turn's last batch (9d01b91) | Stricter |
| Over a tenth of each kind of call succeeds | Runs of 3 s at `--rate 100` failed on 0 of 0 streams (31010), and on 0 of 1 (31011). A run of under 15 s now needs 20 calls of a kind to judge it. Longer runs are judged as before |

## dde8fd1 on idle machines, and a fifth reading

Each run had a virtual machine of 8 cores to itself. `roomy` had `--rate 500`, and `snug` 300. No run showed wrong bytes, a broken fence or a lost version.
[Three more runs](runs-on-separate-machines.md#every-call-judged) had a machine for each host, and one of those lost lists.

| seed | flags | seconds | operations | faults | violations |
|---|---|---|---|---|---|
| 32001 | `--secure --disks large` | an hour | | | **no verdict** |
| 32003 | `roomy --disks large` | 607 | 481,590 | 160 | 0 of 46,026 owed hits |
| 32004 | `--secure --disks full` | 607 | 2,655,695 | 254 | 0 |
| 32005 | `--secure` | 607 | 2,547,482 | 382 | 0 |
| 32006 | `--disks slow` | 624 | 1,189,385 | 206 | 0 |
| 32007 | `snug` | 605 | 399,470 | 494 | 0 of 81,036 |
| 32008 | `snug` | 610 | 390,396 | 456 | 0 of 88,072 |
| 32009 | `snug` | 605 | 395,433 | 485 | 0 of 82,087 |
| 32010 | `snug --disks large` | 619 | 401,474 | 272 | 0 of 90,404 |
| 32011 | `snug --disks large` | 605 | 389,106 | 265 | **31** of 78,138 |
| 32012 | `snug --disks large` | 624 | 402,474 | 259 | **11** of 87,038 |
| 32011 again, with the drives polled | `snug --disks large` | 424 | 274,585 | 183 | **33** of 58,106 |

Four machines were lost, two at a time, for a reason that we could not learn. 32001 went with one at about its 58th minute. First runs of 32008, 32009, 32011 and 32012 went unread, and were started again.

### A drain that costs misses

All misses of 32011 and 32012 were of keys. In all three failed runs the first came within 3 s of the wiping of a drained host, after 290, 79 and 156 s. Seed 22029 had the same shape.
So starved processors are not needed for it. After a wipe the drives stay uneven: one held 7 MiB while another held 58, of 62. Shortly before the first miss of the polled run,
that one reached 59 MiB, which is what eviction frees down to. A drive takes a draining host's fragments even if it must evict for them, and the drain then reports success.
**That is the likely cause, and it was not shown**: the status has no count of what the drives evict.

### The simulator

Two of 100,000 seeds from 32000000 failed, and none of 40,000 with `--memory` from 32200000.

- **32059791, `FirstWins`.** A put brought back an evicted chunk while another put's append on that host was dropping it. It was acknowledged, and a later put stored another version. d342872 fixes that.
- **32006001, `OnDisk`.** A backup rightly told a sweep of a free that its owner had not yet applied. [The checker was wrong](bugs-found-by-simulation.md#a-mistake-of-the-simulators-own), and b479f4c replaces its rule.

### The soak failed on descriptors

Seed 32002 had 2,300,423 turns, none failed, and no wrong block. In its thirds a node had 18,039, 18,249 and 18,417 KiB resident, and 81.5, 81.6 and **84.2** descriptors. That is 3.2%, where 3% is allowed.
Most of it came in one step, during four pauses of etcd in a row. The seed was run again to count descriptors by kind, until its machine was lost.
After a pause of etcd, each node had one connection to each of two more addresses, and the total then stood still for the six minutes that were read. A node connects to a member of etcd when it first needs it,
and there are three. So this looks bounded. The soak's rule was left as it is.

### A fifth reading of the rules

| change | verdict |
|---|---|
| No planned stop excuses a lost shard (11b189a) | Stricter. It still does not ask that the two deaths overlap |
| Runs of under 15 s (11b189a, 5c3ed0b) | Looser, as documented: fewer than 20 calls of a kind may all fail. No rule of safety changed, and the tests' runs of 15 s are judged as before |
| The probe of a stop writes again (4a36c8a) | As strict as the documents. It excuses only what the host counts as left out, and demands all after 30 s. Its retries are not recorded, and a retry first lets the drives catch up |
| An etcd that stands still excuses a fallback (c3d2b78) | Looser than before, and within the documents: a sealed shard is silent. But the watcher shares the check's process and the nodes' client code, so a stall of either counts as etcd's. No record shows that etcd caused the failures behind it. 32005 and 32006 pass with every such stall taken out of their records |
| A lease of 10 s in the test of an unconfirmed append (f0fd110) | Its assertions are the same. **But the failure was true**: an owner of three hosts had acknowledged alone, which the documents allowed only with two. The longer lease hid that. It [lost lists](runs-on-separate-machines.md#an-owner-alone-and-then-without-power) on separate machines, and 04f3b44 is the fix |

## eedd9e1, and a reading of its fixes

Each run had a virtual machine of 8 cores to itself. `roomy` had `--rate 500`, and `snug` 300. [The soaks](the-soak.md#two-soaks-of-eedd9e1) and [the runs on separate machines](runs-on-separate-machines.md#again-at-eedd9e1) are told elsewhere. One of each failed.

| seed | flags | seconds | operations | faults | violations |
|---|---|---|---|---|---|
| 34001 | `--secure --disks large` | 3,619 | 14,943,308 | 1,125 | **3**, in one session |
| 34011 | `snug` | 606 | 396,392 | 484 | 0 of 84,541 owed hits |
| 34012 | `snug --disks large` | 604 | 389,186 | 266 | 0 of 87,163 |
| 34013 | `roomy --disks large` | 610 | 482,985 | 180 | 0 of 45,269 |
| 34014 | `--secure --disks full` | 626 | 2,795,085 | 293 | 0 |
| 34015 | `--secure` | 609 | 2,539,975 | 387 | 0 |
| 34016 | `--disks slow` | 616 | 1,240,241 | 190 | 0 |

Nothing was changed for [the drain that costs misses](#a-drain-that-costs-misses), so 34012 does not clear it. A first run of 34014 went unread with a lost machine.

### The hour failed on the check's own keys

34001 reported two violations of *Fenced* and one of *Right bytes*. At second 1,154, two turns of session 65536 were given "block 0", which nobody had written to that session.
The fault that fills a host's memory writes block 0 under the keys `host << 32 | position`, and a session's keys are `number << 16 | position`. So host 1's ballast has the keys of session 65536, and it was in memory just then.
The turns found intact blocks that had been stored under the keys that they asked for, as the semantics allow. **The check was wrong, and the node right.** The ballast now has keys of its own. That seed was not repeated.

### The simulator's judge overflowed its stack

`campaign --from 34000000 --seeds 100000` **aborted** at its last seed, 34099999. That has 400 nodes, and one chain in it gets about 5,400 requests, at a steady 115 a second.
The search for an order recurses once for each step, and a campaign's thread has 2 MiB, which ended it at a depth of 4,660. With `RUST_MIN_STACK` raised, and in `replay`, the seed keeps every promise.
The last 5,200 seeds were run again, since the abort hid their verdicts. No other failed, nor did any of 40,000 with `--memory` from 34200000.

### The four fixes, by reading

| change | verdict |
|---|---|
| An erasure is judged by the group's longest state (b479f4c) | As strict. It excuses an erasure only if a backup has applied the entry, and `Fenced` then demands that entry of the next cut. It also counts a chunk that only a backup lists |
| A put that brings back a chunk whose link was lost is no winner (eedd9e1) | **Looser than the documents were**, and as strict as the sentence that the same commit added to them. Two puts that both begin after the loss can each be told that their version won. The first could claim the link again, and does not. The promises now point to this exception |
| A put waits for the chain's lock before it probes (d342872) | Right. Nothing is awaited between the lock's release and the look at the copy, and a put holds no chain's lock while it waits. **Only the simulator's version is tested**: we found no test that fails without the node's line |
| The pool of threads (f94f7c1) | No race or lost job between a thread's end and its being chosen. No job needs Tokio's context, and the largest buffer on a stack is 256 KiB of 1,536. If a thread cannot start, its job is now dropped. That costs a miss, which a read from disk logs as fragments that did not fit |

## 04f3b44

These ran on virtual machines of 8 cores, two at a time but for 36005. `roomy` had `--rate 500`, and `snug` 300. Each seed was run once, and none failed.
[The checks' page](runs-of-the-checks.md#the-last-long-runs) has the hour, seed 36001. [A run on separate machines](runs-on-separate-machines.md#with-the-fix-at-04f3b44) repeats the fault that this commit fixes.

| seed | flags | seconds | operations | faults | violations |
|---|---|---|---|---|---|
| 36003 | `snug` | 610 | 396,297 | 475 | 0 of 84,115 owed hits |
| 36004 | `roomy --disks large` | 611 | 489,190 | 165 | 0 of 46,895 |
| 36005 | `--secure --disks full` | 606 | 2,612,771 | 263 | 0 |
| 36006 | `--secure` | 609 | 2,567,204 | 398 | 0 |
| 36007 | `--disks slow` | 622 | 1,502,909 | 169 | 0 |

The simulator failed none of 100,000 seeds from 36000000, nor of 40,000 with `--memory` from 36200000.

The soak, seed 36002, passed: 2,300,547 turns, none failed, and no wrong block. In its thirds a node had 18,091, 18,328 and 18,540 KiB resident, and 83.7, 83.2 and 84.4 descriptors.
`snug --disks large` and the soak with disks were not run again. Nothing was changed for their failures, so those stand.

| change, by reading | verdict |
|---|---|
| A node that hears nobody takes no shard to itself (04f3b44) | Right for the fault. It only withholds handovers, so fencing is untouched. [Its costs and limits](fencing.md#a-node-that-hears-nobody) are with the decision |
| vLLM's hybrids expect the last boundary of the blocks that vLLM chose, and not 1,088 tokens | As strict. It is still one exact number: 1,088 with blocks of 544, and 864 with blocks of 288. The size is read from our connector's namespace, but another test holds its hits against those of vLLM alone |
