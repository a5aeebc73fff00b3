# Blocks on a slow drive are missed (narrowed)

**How it shows.** Four blocks of 1 MiB are only on a drive of 1 MB/s. A read with a timeout of 30 s and no fetch limit misses them after about 3 s.
`docs/semantics.md` allows a miss only if the holders have died, are silent or have evicted the bytes.

**Found by.** Not recorded.

**Cause.** `ReadPlan::tick` gives a holder up once a turn's pull has taken 2 s, and the time that its bytes need at 10 MB/s at most. It then leaves that holder alone for 3 s.
It does so on purpose, since recomputing is quicker, and whether or not another holder could stand in.

**Tried.** That limit is also what ends a read from a hung drive, or from drives that are overrun. One fix was built, and not kept.
A late holder was waited for only while all of this held: it said that none of its drives hung, no other holder could stand in, and every caller had half of its timeout left.

A lone reader then got its blocks, by name and by keys, and a hung drive or a paused holder was still a miss. Several readers fared worse.
These are single runs on one host with a drive of 1 MB/s, blocks of 1 MiB and the default timeout of 30 s:

| readers | without the fix | with it |
|---|---|---|
| one of 6 blocks, by keys | a miss after 2.5 s | all blocks after 11 s |
| the same by name, beside three with short timeouts | a miss after 2.5 s | a miss after 15 s |
| ten of 4 blocks at once | ten misses after 3 s | ten misses after 15 to 17 s |
| the same, half a second apart, with 16 MiB of memory | ten misses within 3 s | three got their blocks, three missed after about 20 s, and four failed with `Full` |

Reads share the drive, so none ends in time, and those that wait keep others from being admitted to memory.
A long timeout does not show a wish to wait, since 30 s is the default. So every caller without a fetch limit would have paid for it.

**Not tried.** A fix has to know beforehand which reads can end in time, and to serve those one after another. That takes each drive's rate and its queue from all nodes, and neither is reported. Two smaller fixes were weighed:

- Each fragment that arrives could restart its holder's time. That would pass the script and not fix the bug: the pulls of a longer session share the drive, so that none ends a fragment within 2 s.
- A node could wait only while it has no other read. A second caller would then bring the miss back, and readers on several nodes would still wait in vain.

**Narrowed.** A pull can measure its own share of the drive, whoever else reads. Each fragment that arrives now earns its share of 8 s more, if one of the pull's chunks is still wanted.
So only a pull that is on course to end within about 10 s is waited for. These are single simulated runs with that drive, and sessions of four chunks of 1 MiB:

| readers | outcome |
|---|---|
| one | all blocks after 4.2 s |
| two | all blocks after 8.4 s |
| three | three misses after 5.3 s |
| ten at once | misses after 2.7 s, and after 5.2 s in another scene |
| ten, half a second apart | ten misses within 3.2 s |

**Narrowed again.** A fragment that took over 2 s still looked like a hung drive, since a holder sends only whole ones. It now reports the bytes that it has read, and those earn time too.

**Tests.** `stories/slow_drives.rs`. The script passes with four blocks. It now has sixteen, and so shows what is left.

**Left.** A read that needs over about 10 s is missed, whatever the caller's timeout.

**Cost.** Without a fetch limit, a miss on such a drive may take up to 8 s longer.
