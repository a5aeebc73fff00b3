# Bugs found by reading

One reader, who had written none of it, went through saved weights, the fan-out, blocks by key, the catalog, memory, certificates, HTTP, most commands and the
engines' adapters. *Seen* means that the test, or a script, failed before the fix. The others were found and fixed by reasoning, and their tests came with the fix.

| bug | seen | fix | test |
|---|---|---|---|
| A shard needed one hole of its size. On a full node it evicted nearly the whole cache, and with pins it did so and then answered `Full` | yes | It lies in several holes, see below | `a_shard_finds_room_in_a_full_cache_…` |
| Two versions that share a shard have two lines. Two nodes that swapped versions after an eviction each waited for the other, for ever | yes | A relay waits only for what is coming down the asker's own line | `two_nodes_that_swap_versions_…` |
| Versions with the same contents were one topic, with the holders and the name of the first. Once that was deleted, the second never loaded | yes | The latest lookup counts, and a stall tries each name | `a_version_loads_while_its_deleted_twin_…` |
| A checkout, and so the cache's namespace, knew weights by model and version. A name reused after a restore gave other weights the old cache | yes | It has the manifest's digest | `test_a_name_that_has_come_to_mean_…` |
| Adapters let `ValueError` through: for a name or a block that is too long, and for a node of another release, which also ended the watching thread | yes | It is a miss | `test_what_the_node_calls_invalid_…` |
| Another user could make `/tmp/tensorkeel-UID` first, and pose as the node of an engine that named no socket | yes | The engine checks the owner | `an_engine_does_not_trust_a_default_directory_…` |
| A new node founds a cluster in an etcd that was lost. A regular backup then overwrote the last good one with an empty catalog | yes | A backup of another cluster is not replaced | `a_backup_is_not_overwritten_…` |
| With one chunk rotten on both holders the version was lost, and `unsettled_shards` said 0 | no | A copy that cannot be mended is short | `rot_that_cannot_be_mended_…` |
| The scrubber that was promised for memory never looked at weights | no | It does, and they are mended in place | `weights_that_rot_in_memory_…` |
| An engine that crashed dumped its node's whole arena | no | `MADV_DONTDUMP` | `the_arena_stays_out_of_…` |
| Nothing warned that certificates were about to expire | no | A metric, an alert, the doctor, and a refusal to start | `the_doctor_warns_a_month_before_…` |
| `drain` believed what the node had last read of its uploads. If that watch was down just as the node became a holder, it returned a copy short | yes | A node says that it is drained only after reading the records of all its files | `a_drain_waits_for_a_copy_that_…` |
| A home knew only the holders of the time of its `open`. If it had no room then, it missed blocks that a drain passed to a third host | yes | Before a miss it asks the directory for others, for 100 ms at most, and not at all if that shard is already keeping it waiting | `a_home_that_had_no_room_finds_…` |

A later reading, of a turn's way through the code, found one more. A call to a peer whose caller left, as when a listing of sessions fails for another shard,
stayed in memory until that link broke. A guard now removes it, and `a_call_that_its_caller_abandons_…` fails without the guard.

A third reading of the same path found a wrong answer. After an early answer (`at_least`), a turn did not compare that many blocks with the prompt again.
Its next resolve therefore gave them for any prompt, even one with other keys. Now every resolve compares every block.
`an_early_answer_does_not_vouch_…` fails without that.

Following a read from disk found another. A holder's drives skip a fragment that they have already, and the new reference was added only after the write.
If the fragment's last session was swept meanwhile, it was erased, and the writer was still told that it was kept. That cost a chunk its parity, or with two holders a miss.
The reference now comes first, and `a_write_keeps_a_fragment_that_was_there_…` fails without that.

## A shard in pieces

A node of 2 GiB held 2,000 MiB of 32 sessions, appended at random in turns of four 2 MiB blocks. Then it loaded one shard of 235 MiB.

| | evicted | with a quarter of the sessions pinned |
|---|---|---|
| one hole | 1,776 MiB | 1,464 MiB, and then `Full` |
| the largest holes, which the engine maps side by side | 188 MiB | 188 MiB |

Three other ways were reasoned through and not built. Evicting one stretch of addresses cuts dozens of sessions in the middle, which loses all that follows.
Moving blocks aside is impossible under pins. A part of the arena kept for weights is one more setting, and idle whenever it is too large.
The price of pieces is that such a shard is not prefaulted in the engine and not registered for DMA; neither was measured. One hole is still used when there is one.

## Looked at, and found sound

- **Handles after a commit.** Everything that the library gives out lies in the read-only mapping, and no call gives out a draft. The writable one is now named in the promises.
- **HTTP** offers nothing but `GET` and `HEAD`, is off unless asked for, and shows no key or payload.
- **The restore**, carried out as the runbook has it: from a snapshot of etcd, with holders that the backup does not name and one of them wiped, killed
  at 20 moments or more from its first write on, and with a node asleep throughout. The runbook lacked `--initial-hosts`, and how to remove files that have no record.
- **Eight safeguards of weights** were each turned off in real nodes, and a test noticed each.
- **0c8e7f8**, stricter checks: nothing became more lenient. Its exemption for a failing etcd cannot reach a partition, since none is dealt during one.
  It does turn off the forgetting of a dead home's sessions in `check`, so only the cluster tests cover that.

## Left as they are

- The test of offers passed 400 times in a row on four busy cores. By reasoning, a stall of over a second can still fail it: the same blocks are then offered
  to a second peer, and the test counts them twice.
- The `streams` fuzzer's silent stop fits SIGPIPE from `sendfile`, which libFuzzer does not report and its script now ignores. It was not reproduced.
- A restore takes anything that listens at a former member's address for that member. A test failed once when another process was given such a port; it now keeps them.

## Two that needed no change to the node

- **A handle's `resolve` can show an `Unconfirmed` append**, though the docstring said that a failed change leaves the handle as it was. The code is right. The change is committed and is the handle's own,
  and an unconfirmed `replace_from` may already have freed the old blocks, so hiding it would turn hits into misses. Only the handle's length stays, which is what makes a repeat safe. A caller that appends
  other blocks at that length gets a `Conflict`. The documents now say so, and a test holds them to it.
- **Three tests of other users passed without root**, by returning early. They are now ignored unless asked for, and fail if they cannot become another user. `make test` asks for them when it runs as root.
