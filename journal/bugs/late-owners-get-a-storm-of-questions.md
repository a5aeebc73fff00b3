# A fleet that fell behind asked ever more about its shards

**How it showed.** When 144 of 1,152 hosts left at once, [the replay gave no report](../a-thousand-hosts.md#the-outcome), and the directory sent 29 million messages.

**A wrong guess.** Hosts without shards hold new records back for seconds, so I suspected requests to former owners. In the simulator 36 of 288 busy hosts stopped in 0.7 s,
and 16,243 requests got 16,143 replies. With 144 real hosts all was calm after 2 s. Computing is free in the first and was not short in the second, which points at the processors.

**Likely cause.** A late request had both backups asked at every tick, and both answered: four messages every 60 ms, as many as the commit itself.
A refused request was repeated at every tick. When all owners are late, that feeds the load which made them so. The collapsed run's messages were not counted by kind.

| change | gain by itself, in `stories/congestion.rs` |
|---|---|
| A backup answers only with news. A node asks about one owner a tick, and less while answers are usually late | 586 to 115 messages for 100 opens that take 2.5 s. The two were not counted apart |
| A refused request waits for half its age | Not measured |
| A drain favours 32 targets in each pass. Each session used to survey eight of all hosts | 60 to about 32 new links, for 60 sessions among 64 hosts |

**Cost.** A host without shards hears of a takeover later if several owners are late at once, or answers have lately been slow.

**Outcome.** One run on a quiet machine of 32 cores: 1,152 hosts without drives and 40 s of turns, with 144 leaving at 12 s. The old code was not run on this shorter trace.
It ended with no failed turn and about 3.5 million messages of the directory. But **its tail was 23 s**, against a goal of 250 ms, with two takeovers and 0.058% missed.
The drains took up to 25 s, and the backlog had not cleared when the trace ended.

**Left.** The machine stayed 80 to 85% busy, which has not been profiled. About 250 tokens were issued, although the leavers should have owned only about 64 shards:
owners replace leaving backups, and again when new seats enter the ring. Each token has every holder ask about its copies. Sparing that where the owner stays was not tried.

**A test's mistake.** The drain's story also counted other hosts' first links with the owners, and failed on one seed. It now makes those beforehand, and has the same bound.
