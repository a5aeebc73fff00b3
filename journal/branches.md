# A session's branches

**Problem.** Agents give their own id to sub-agents and side requests. Each request then diverged from the session, and its append cut off the other's blocks.
With an id, 12 to 18% of tokens were cached, against 94% without one. A request that another had overtaken got `Moved`, and saved nothing.

None of the options was timed. They were judged by what they write and commit.

| option | why not |
|---|---|
| Several lists in one record, each with its own state | Moves, spares, marks, holders and the stored form all count blocks in one list |
| Always put a diverging turn for the session. It needs no code in the node | Most chats rewind a little at each turn, since the reasoning is dropped. The session would stay at its first turn, and routers could move or prefetch nothing |
| Always replace, and keep the old tail as a chain | Two long conversations then take turns in the list. Each rejoins it whole at every turn, and is written to the drives again |
| **Replace after a short rewind and keep the tail. Otherwise put** | Chosen |

The limit is the chains' own: at most one dropped block for four that stay. It counts the new blocks too. So a short side request that came first gives the list up to the conversation, once.

The node decides, since only it knows which blocks are a hybrid's state or were lost, and it answers all ranks alike. It refuses before it takes the payload, and the turn then puts.
The old tail becomes a chain by listing the same chunks. Only the part of a chunk is copied and written again.
The shard gives that chain the marks that its chunks have in the session. Without them, other hosts missed a merged chunk that they entered midway.

## What failed on the way

An independent tester (a model) found two faults in the first build.

- A home that had missed a free attached the freed tail to the name's next session. The chain now names the epoch that listed its chunks.
- Nothing was kept from the first part of a chunk on, so a second rewind lost the first one's blocks. A part is now copied.

A second look found three more, all without a fault.

- "Neither here nor on its way" was taken for lost. So a sub-agent with a fetch limit erased its parent's conversation.
- The branch had no holder but the new home, and the append told the old one to drop what had not been fetched yet.
- The branch listed the whole chunk in which the rewind fell. After a truncate its front was still served, and adopted again.

One rule replaces the first two: a tail makes way only from this host's memory, and counts as lost only if no holder and no drive can describe it. Otherwise the new blocks are the branch.
That alone made a conversation that is shed and computed again branch at every turn, as the tester showed. So an append that has the keys of all that it replaces still does so.
One that stores them in several appends, as vLLM does beyond 32 MiB, looks like a sub-agent and branches.
For the third, the chunk's back is copied. Keeping that copy in memory only would save the wear of writing dropped reasoning twice, but an eviction would then cut the branch off at its first block. So it is written. That wear is not measured.
An anchor would have cost no copy, but the next rewind is a truncate too, and would have removed the branch.

## A conversation that is stored again in several appends

Its later turns all missed on that host, since what a session lists was taken only in the session's versions. No rule for one append can mend that: the first of them is the same as that of a sub-agent with a long shared prompt.

| option | why not |
|---|---|
| Replace if the append's keys agree as far as it goes | That sub-agent erases its parent |
| The turn tells the node its prompt's key at the session's end | Most chats rewind a little, and so lack that key. They would still miss at every turn |
| **A branching turn takes any version of what its session cannot give** | Chosen |

So the blocks are a branch for one turn. The next finds them by their keys, and its append brings them all at once, which the rule for one append then judges. Nothing new decides a removal.
After a shed it looks only at what its own host has. That costs a shed turn one search by keys, as an ordinary turn has at its end.
A conversation that has also rewound stays a branch, with its hits, until the listed blocks arrive or are lost. Until then a turn on another host that sheds them too computes them again.

## What it costs, and what is not built

- A short rewind takes one more commit, and still waits for both backups. One entry could do both, and would then remove nothing.
- Dropped reasoning stays until it is evicted, as it does without an id.
- After an agent has compacted its context, the session lists the dead conversation until the new one is four times as long. The hits stay, but moves, spares and the picker serve the dead one.
  A branch could take the list once that has not grown for a few turns. The parent of a long sub-agent would then be written again each time.
- A move, a prefetch and a pin do not take branches along.
- Each put of a branch is a chain of its own, so a new host follows them one after another.
