# A put is a plain fact

Puts used to contend for each key across two shards: a link in the shard of the first key, and an append in that of the chain. A rival waited, fenced, and replaced what it found lost.
Three loops then hunted down replaced versions (`heirs`, `relinking`, `sweep`), and three more tied a chain to its session in another shard. That design had bred 79 bugs.
It also stopped the cache: a key whose shard was down was `shed`, so its conversation stored nothing ever again. With two of 24 hosts dead, that was 55% of turns after 50 s.

## The word to every owner

Since e37d198c each put told the owners of all its keys, and waited for the slowest: 100 ms, or 500 if it followed nothing known.
On 48 hosts a turn by keys took 30, 39 and 83 messages for 10, 16 and 64 new blocks, where a session's takes 13 to 15.

It bought two things for puts that overlap and begin at different keys. A query that runs from one into the other was found at once, and not within a second.
And a free left all of a put that another had run into, and not only the keys that both had named. No adapter needs either.

Now a put tells only the owner of its first key, and waits 20 ms at most. Each further chunk of a put costs one message, for which nobody waits: without that, a host that had the first chunk through a branch missed the second.
That step alone left 13 and 14 messages for 10 and 64 keys, in the simulator on 24 hosts.

## The design as built

- **A put needs one shard.** It appends to the chain that it follows, or begins one. After a second of silence it tries another shard. It removes nothing, so it waits for no backup, and a backup recovers every chain.
- **The word to the first key's owner** comes first. It is not logged. It makes the put findable, and its answer names rivals, whose versions the put takes if they can be had.
- **What is put for a session lies in its slot.** The entry that frees the session or cuts off an anchor removes it. It ignores rivals, and nothing relies on it.
- **A stray** is such a put that met a silent shard. Its record has one position of the session's log, and one function, `ShardState::keeps`, judges it for hits and for the one sweep that is left.
- A silent shard means absent.

## Where it departs from the plan, and why

| plan | built | reason |
|---|---|---|
| New chains get random names | The first key, then three names that follow from it, then a random one | One commit decides between racers, whatever becomes of a 20 ms timer on a busy host. Forty hosts that put one prompt store one version, also just after its owner has died. And a prompt is found by name before any hint is back |
| A put never waits for a rival | It gives one that was announced under 100 ms ago that long to land | The rival's word comes before its commit. The exhaustive search also showed a second window: the loser hears of the winner's chain before the winner's host does, and finds no blocks there |
| Strays are always stale, and end after two minutes | They are confirmed by their session's shard, and stay while that can rule out a free | The rule was needed for hits anyway. Adoption needs no new case, and the attached chains of formats 9 to 11 are simply strays, so nothing is moved |
| Only wholly dead chunks count against a chain | As before, the rest of the last chunk counts too, once | With 1,024 blocks a chunk, everybody who shares a prompt would otherwise open the chain of the first conversation that wrote it |
| Drops use the tenants' fence, and heirs ask nobody | **Not built.** A branch still asks its origin, and `Command::Fence` stays | That needs a rule for each dropped namespace in etcd, and closes the namespace meanwhile. A drop now first has every node wait for its puts, which closed the one known issue without etcd. The price: one more commit for a branch, which inherits nothing from a silent shard. The fence [now covers every new chain](bugs/put-in-flight-outlasts-a-drop.md#an-acknowledged-put-came-back) |

## Figures

The machine was busy with other builds, so only counts are given. Each is one run.

| | before | now |
|---|---|---|
| two of 24 hosts dead, 300 turns a second: shed or missing, in each 10 s after the first | 38 to 55% | 0.1%, and 0.7% in the first |
| messages a turn at home, 48 processes without drives: 10, 16 and 64 new keys | 30, 39, 83 | 12.0, 10.5, 12.2, with the rounds that publish hints |
| of those, what an engine waits for, in the simulator | | 9: a lookup, a word, a commit, and every 5 s the first key's lookup for named sessions |
| commits for the free of a session with puts | 1, and 1 for each put | 1 |
| lines in `node` and `protocol`, with their tests | | 1,480 fewer |

## What failed on the way

- Without a word for each later chunk, a host that had a put's first chunk through a branch missed the second.
- Without the old recovery, a put asked only eight holders, and stored a second version although a ninth had the first. It now asks the rest as a search does.
- A stray in a random shard often lay with the host that had just died. It now tries the shard of its first key first.
- A stray whose free could not be committed was served as stale, although its session's shard had answered. A hit now drops the local copy, and leaves the record to the sweep.

## What is left

- The drop's fence, above. With it `prepare_branch`, `Origin`, `Command::Fence` and the drop's search for heirs would go.
- Since built: [a session's branches](branches.md), and [a search that goes round a paused owner](sparse-index.md).
