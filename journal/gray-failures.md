# Gray failures

## The problem

A lease asks only whether small beats arrive. A host that got no packet over 1,400 bytes went on beating, kept its shards, and failed a fifth of the turns between healthy hosts.
One link at 10 Mbit/s took the healthy hosts' p99 from 17 ms to 2.4 s. A starved host made its peers [stretch their leases](adaptive-lease.md), and so kept its shards too.

## The design

1. **Real traffic raises a suspicion.** Each node times its beats, commits and turns' transfers. If two thirds of those with one peer are late for 2 s, it complains to that peer's examiner.
2. **A comparison decides.** Two examiners each probe the suspect and three other hosts at the same moments, with 16 KiB, for up to 3 s. Both must find it eight times as slow in eight of twelve rounds.
3. **The verdict is one flag in the member's record.** Groups, takeovers, seats, standbys and fetches derive the rest from it.

A calm cluster sends nothing for this. The takeover seals both backups as any other does, so a wrong mark costs no answer.

| option | why not |
|---|---|
| Pad every beat | Idle traffic grows a hundredfold, and hosts without shards have no beats |
| A host judges itself | One that gets no large packets may hear neither its peers nor etcd. One that is starved cannot tell whether the rest are |
| A fixed limit on latency | When all hosts are starved, all are deposed. The fixed lease did that |
| Each node avoids whom it finds slow | A shard needs one verdict. Among a thousand hosts, each meets a given peer too rarely |
| The slow owner hands its shards over | The seal and the state would cross the bad link while the shard stands still |
| Miss what only the degraded host has | It would bound the healthy hosts' waits, but a wrong mark would then cost blocks |

Only the chosen design was built.

**No cascade.** The test is relative, at most one member in eight is marked, and an examiner rests 6 s between complaints. A host must also be heard while it is late, so a pause or a cut marks nobody.

## A wrong guess

One examiner at first lifted a mark after twelve rounds with at most one late. A starved host that has lost its work is often prompt by chance: in one of nine seeds it got its shards back, and lost them again 5 s later.
Lifting now takes 48 rounds, with at most four late.

## Tests

`stories/gray.rs`. After the mark, the healthy hosts' longest turn must be within three times the calm one, for lost large packets, a link with 30 ms of delay and a starved host.
Nobody may be marked when all five hosts are starved, or when one path is slow. The simulator has no link that is slow in bytes for one host.

On real processes with packets over 1,400 bytes dropped, none of 4,266 turns failed from the tenth second on, and the host owned no shard. That is one run.
Two runs of `losses` marked nobody.

**The link at 10 Mbit/s.** `bench/slow_link.py` caps one of five real hosts, whose own agents keep its link full. Its load is not the one that gave 17 ms and 2.4 s, and the code of that time was not run on it.
These are the healthy hosts' p99 in ms, for each 10 s, on a lightly optimised build and a busy machine. That raises the calm figure, and so makes the goal of three times that easier.

| | calm | the first 10 s | afterwards |
|---|---|---|---|
| without drives | 229, 159 | 1,210 | 195, 238, 263 |
| with drives | 59, 45 | 606 | 32, 36, 45 |
| with drives, again | 69, 64 | 109 | 96, 241, 109 |

So the goal is **missed in the first 10 s** in two runs of three, and met in eight of the nine later windows. One turn failed or missed a block, in the second run's first 10 s. The script did not then tell that from wrong bytes; it now does.

## What is left

- A turn that needs blocks which only the degraded host has waits for them, so the p99 under a slow link is bounded only where there is a standby or a drive.
- The drives' groups judge their holders by their own pings, and do not ask for the mark. Nor do migration and the spreading of weights.
- A link of 1 Gbit/s among faster ones is not found.
