# Two unnamed engines could make one block

**How it showed.** Two engines shared a host and a namespace, and gave no `engine=`. If some ranks of one and the other ranks of the other put the same keys, the node stored a block that neither had written.
Appends could be joined in the same way, since which opens belong together is a guess too.

**Cause.** The node first heard of a rank when it wrote. One call from each rank looks the same from one engine as from two.

| option | why not |
|---|---|
| Require a name | It is the only proof, but `client.cache(namespace, rank=, ranks=)` must work as it is |
| Name an engine after its parent process, group or session | One shell starts two engines, and one engine's ranks may be in separate containers, or be each other's children |
| Refuse whenever a rank has two connections | A tool that only reads as rank 0 would stop the engine's writes |
| **Enlist each rank when it makes its cache, and remember who has written together** | |

Only the last was built. `protocol::ranks::Roster` has the rule: ranks may write if nobody else could stand in the place of one of them.

**What it rests on.** Every rank has enlisted before its engine writes. If the node sees just one newcomer for each rank, nothing can tell that they are not one engine.
For that, two unnamed engines that have never been allowed to write would have to lose exactly complementary ranks.
Refusing for ever those that were once in doubt would close that too, but the engine that remains after the other has gone could then never write.

**Test.** The story `unnamed_engines_write_nothing_together_when_each_rank_comes_once`.

## Ranks in several processes now need a name

The assumption above is weaker than it looks: a rank that makes its cache at its first put has not enlisted before. Two processes, each with one rank and no name, stored a block together.
No node can tell that from one engine, so the proof has to come from the caller.

| option | why not |
|---|---|
| Require a name whenever there are ranks | It also refuses readers, and ranks that are threads, which mix nothing |
| Put the process into the name | Ranks in several processes would supersede each other's opens and time out, with no word of the cause |
| **Let unnamed calls meet, and refuse a write whose ranks are in different processes** | Chosen. All get a `ValueError` at once, which names the remedy |

A process is known by its id under random keys, since containers repeat ids and a fork inherits the keys. The roster still separates unnamed engines within one process, as far as it can.
Two engines that are *given* one name count as one, and so does one client for each rank in one process.

**Test.** `test_ranks_in_separate_processes_write_together_only_under_a_name`.

## All ranks now need a name

That hole was real. Two engines of two ranks made their caches on one client. Rank 0 of one put `AA`, rank 1 of the other put `BB`, and the node stored `AABB`.

| option | why not |
|---|---|
| Have the roster tell caches apart, and not connections | An engine may make a cache for each call. And if only those two halves exist, their calls are byte for byte those of one engine |
| **Refuse several ranks without a name** | Chosen. It breaks `client.cache(namespace, rank=, ranks=)`, with an error that says what to add |

Any rank that looks for blocks needed a name already. The roster, its message and the process's id are deleted, about 270 lines, and with them the first test above.

**Test.** `test_halves_of_two_engines_store_nothing_together`.
