# Only a shard's owner frees an idle record

**The problem.** "Is anything left of this session?" had two answers. A living home asked it of its own copies, by a census of holders and a search of the drives. The owner asked it of a dead home's
records, by other questions and another rule for forks. Lifetimes had five parts: the home's timer, the owner's timer for dead homes, a question to a restarted home, a report of views after a move, and idleness
carried by each move. About twenty bugs lay in the gaps between them, and four were open. The home's way also polled: every idle copy cost a commit every two minutes, and one on the drives a search too.

**Now** one pure machine on the owner decides (`protocol::idle`), from the record and from what its holders answer. Deleted: `steering::orphans`, the home's own frees and their census,
four kinds of order, the notice of a new lifetime, the idleness in moves, and the count of opens.

## Where an age lives

| option | verdict |
|---|---|
| Soft state on the owner | Each takeover or stop would make every record young. The drives evict by these ages |
| The date | Safety would rest on [synchronised clocks](living-without-a-clock.md) |
| The index of the last use, and a table from indices to times | The table must be thinned, and a lifetime needs seconds |
| Homes report every use | With many owners a batch has one entry, so that is a message for each turn |
| The owner stamps each entry, and the next owner goes on from the last stamp | Chosen |

An open or an append then costs no message, and about five more bytes in its entry. A record has eight more. The time between two owners is lost, so an age can only be too small. An owner commits the time
when its log lags by 30 s, or by a quarter of the shortest lifetime. That bounds the loss.

Resolves, reads, forks and views do not pass through the log. One is reported only if it is 30 s later than what the shard knows, and only after 30 s more without an append. Without the second condition each turn
that follows a pause would be reported. Both are shorter for short lifetimes. What remains is a prompt's: one entry a minute from each host that forks it.

Only the uses of hosts that are or were the home prolong a lifetime, as before. To count every reader would be simpler, but a program that waits for an end by reading from another host would wait for ever.

## Lifetimes

Reports are too coarse to end a lifetime by. So when one seems to be over, the owner asks the home and the holders, and takes their word. The reports matter only when a holder is silent. The owner then waits for as
long as a report can be late, and three seconds more. So a use counts if the home was in reach when it would have been reported.

Silence counts only if the owner can commit right after it. Otherwise an owner that is cut off while etcd is down, and so keeps its shard, would find everybody silent and free a viewed session when its links return.

The free names the record's epoch and last use. Each logged use raises that by a microsecond at least, so the guard is a counter and rests on no clock. A guard on any change of the record was considered first.
A prefetch changes the holders, so steady prefetches would have kept a lifetime from ending. Only the free of an emptied record names the holders.

## When to look

A pass over the owner's memory sends nothing, and keeps nothing for a record that is merely idle. A record is looked at:

- on a hint. A home sends one when it has evicted what was never meant for the drives. So do drives that evict, and a holder that has told the owner that it keeps something;
- when its lifetime ends, or a death is proved that concerns it;
- and whenever its age doubles, from ten minutes on. That is derived from the times of two passes, so a takeover causes no burst. A lost hint costs no more than this.

Holders' bitmaps of all that they have would also have shown an eviction. They cost in proportion to what is stored, and hints in proportion to what is evicted.
A home's own question about a copy, which covers a notice that is lost unnoticed, now backs off in the same way.

A look asks memory, then the drives, then memory again, because a chunk may move either way between two questions.

## Forks

A fork's inherited blocks must keep it if only idle forks list them, and must not if a living prompt does.

| rule for an inherited chunk not to count | outcome |
|---|---|
| Never counts | [A fork was freed with what only it listed](bugs/fork-freed-with-its-inheritance.md) |
| Another record lists it | Twins free each other |
| Another record has used it in the latter half of this one's idleness | The first plan. A parent that is used until it is freed leaves that mark behind, and both twins go. The property test shows it |
| The same, and after the owner first found this one's own chunks gone | Chosen. That other record was alive then. It costs one more look |

So an idle parent no longer ends its forks. They go when its blocks are evicted, or once it is used again.

A fork that has appended nothing can lose nothing to eviction, and a living prompt kept it for ever: the directory grew by one entry for each. To free it after a minute would destroy snapshots
that nothing presses on. It now counts as evicted once the shard has freed, for eviction, a named session of its namespace that was used later. Chains are no such evidence, since unread ones are evicted young,
and [neither are sessions that a crash has emptied](bugs/crash-frees-snapshots.md). That still lost snapshots, so it [no longer applies to them](bugs/snapshots-freed-in-crowded-shard.md).

## Silence

For chains, one silent host used to count as having one fragment, [which lost whole copies](bugs/narrow-session-freed-while-holder-is-away.md). The strict rule alone lets chains pile up while any host is down,
until their shard is full. So a host's drives are not waited for if the record is younger than that host's silence: it has lost its shards, and nothing has come from it since before the record's first stamp.
It is still asked. The records that it holds up are then those that existed when it fell silent, and [later forks whose inheritance only it may have](bugs/late-fork-freed-while-its-holder-is-away.md).

The owner keeps that stamp in memory. After a takeover, the records that exist then are held up too, until the host returns or is forgotten.

## What went wrong

- **A put that brings an evicted chunk back logs nothing.** The home's lock used to cover that. The simulator broke `FirstWins` in 4 of about 12,000 seeds. A put now counts as a call under way from its first
  read of the chain, and that read is a logged use. So it is either seen by the question, or foils the free. No seed of about 25,000 failed afterwards.
- **Any holder's open call held a free up.** A program that polled for the miss kept a dead host's empty session. Only a chain's home counts now.
- **A holder answered for a bare fork by all that it inherited,** whatever the owner had decided. The story of endless traffic grew by one entry a round, from 176 to 324.
- **A pinned fork** could be freed after its home's restart because its prompt was in use. That was found by reading.
- One test of the simulator named a seed that reaches a rare race. Any change of the protocol moves such a seed, so it now races the two puts on purpose.

## Counts

The simulated cluster, with 100 sessions and 100 chains for each host, all idle. With drives, they are only there. Each figure is for one host and ten minutes.

| | commits, first ten minutes | second ten | messages of the disk tier | the owner's questions and answers |
|---|---|---|---|---|
| 6 hosts in memory | 1,034 → 860 | 1,054 → 276 | | 0 → 18 |
| 6 hosts with drives | 2,005 → 861 | 2,005 → 276 | 16,805 → 10,889 | 0 → 24 |
| 24 hosts with drives | 2,002 → 860 | 2,004 → 276 | 32,413 → 27,144 | 0 → 185 |

The commits fall by the homes' backing off, and go on halving. The disk tier's messages fall by the owner's batches and hints; what is left of them is that tier's own, from before marks.
The owner's questions grow with the hosts that its records name, up to one for each record and doubling of its age.

Real processes, in a build for development on a busy machine, one run each. So the processor times show only that nothing large has changed.

| | messages a turn | node's µs a turn |
|---|---|---|
| `harbor --hosts 50 --load 0.2` | 15.4 → 15.8 | 2,552 → 2,825 |
| with disks | 21.2 → 21.5 | 4,299 → 4,402 |
| by keys | 27.1 → 27.3 | 4,310 → 4,262 |
| by keys, with disks | 32.7 → 33.7 | 5,530 → 5,676 |
| `conversation --shrink 16`, which evicts all the time | 57.3 → 57.1 | 6,582 → 6,841 |

These runs end before the old polling begins, so they show the cost and not the gain. The reports of 18 prompts from 50 hosts would come to about 0.3 messages a turn, which is what most runs add.

## Limits

- To call a chunk lost, the search of the drives still asks every member. That is once for each record that is freed, as before.
- Both passes, over records and over copies, visit everything in memory. They slow down beyond 10,000, to 100 µs for each.
- A shard's change of members forgets the time since its last entry, even if the owner stays.

**Tests.** `protocol::idle::tests` has the property test. It fails if the rule for forks, the second question to memory, the patience or the heed of silence is taken out.
Of the twelve stories in `simcluster/tests/stories/idle.rs`, eleven fail on the code before. The other is that of the outage of etcd.

**An independent attempt to break it** read the rules and wrote five stories. Three failed, for the two bugs that are linked above. One holds a view under a lifetime of 2 s through a takeover, a new host and a drain of the home.
The last puts 240 evicted chains again, at delays that sweep the owner's look, in memory and with drives on three seats.
