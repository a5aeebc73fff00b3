# A resolve by keys is shed although nothing is down (open)

**How it shows.** The simulated campaign `promises` fails with "a fetch was shed although its caller gave no limit", in about a quarter of its seeds.
In the three calls that were looked at, the answer came within 3 ms, and 1.7 to 4.2 s after hosts had been restarted. In one, another host found the same keys at that very moment.
On real processes, twelve runs of the short checks under load did not show it.

**Cause.** Not traced. It came with [marking an unanswered lookup as unknown](unknown-is-not-absent.md). No timeout can have run out in 3 ms, and these callers do not overload a node.
That leaves a shard that still counts as down, a chain's listing that fails at once, or three listings in a row that are not current.

**No fix was tried.** The judge is right to blame it, and has not been changed.

**Cost.** The caller computes those blocks again, and does not store them in that turn.
