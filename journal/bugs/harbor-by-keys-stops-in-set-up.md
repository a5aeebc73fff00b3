# The set-up of `harbor --by-keys` stops without a fault

**The cause below is fixed.** The lease [now stretches](../adaptive-lease.md), and simulated stalls cost 4 takeovers instead of 1,300.
One run at full size, with disks, has got through its set-up since. That run then [failed a tenth of its turns](../shedding-conversations.md#harbor-by-keys-with-disks).
So have [four later ones](../cost-of-a-turn.md#by-keys), and then one of seed 6102 without disks, which took 30 s with its first 8 s of turns. None has stopped, so the issue is closed.

**How it showed.** In one of two runs on a quiet machine, the set-up ended with "no answer from shard".

**Found by.** The benchmarks.

**Cause.** The whole set-up, with 400 hosts and 90,000 requests, was run on 6 cores of a busy machine. Starved owners missed their leases of 300 ms all the time.
A deposed owner's shards go to its backups, which are its neighbours on the ring. Those then have more to do and are deposed in turn, so shards gather and roll along the ring.
In the last minute one host had 30 shards where 4 is its share, and 56 hosts had none. The shard that failed the request had had seven owners. No shard was lost.

| lease | highest load average | tokens issued after the first | outcome |
|---|---|---|---|
| 300 ms | 464 | 6,022, beside 843 decisions of the policy | "no answer from shard" after six minutes |
| 300 ms | 536 | 5,225 | not done after six minutes, and ended for want of disk |
| 3 s | 188 | 7 | done in three minutes. The first 3,000 turns then missed nothing |

The run on the quiet machine left no logs, so it is not known to have had the same cause.

**Test.** `lasting_stalls_start_no_cascade_of_takeovers`.

**Cost.** A silent death just after starvation takes up to ten leases to mend.
