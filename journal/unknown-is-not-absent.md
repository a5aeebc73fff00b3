# A lookup without an answer is unknown

**Problem.** A lookup gave each member of a shard's group 250 ms, and then took the key for absent. So did a search whose chain's shard did not list the chain in 2 s, or whose own time ran out.
The caller recomputed the blocks and put them, which added load exactly when shards were slow. A backup's answer counted too, although a backup has no hints and may be behind.
In a put it gave [a wrong answer](bugs/branch-lets-a-losing-put-win.md).

**Options.**

| | why not |
|---|---|
| Longer timeouts for every lookup | Most lookups are probes for later keys. A search can do without those, and should not wait for a dead owner of one |
| An error | The blocks that were found are still good, and today's callers would lose them |
| Only the key at which the search ends must have its owner's word | Chosen |

**The rule.** Any listing may give a lead, but only a current one shows absence. Before a search ends at a key without one, it *insists*: a logged read follows the shard to whoever owns it now, and that owner is asked with more patience.
It gives up when the shard counts as down, which is after a silent second or at once if two members refuse connections. The answer is then marked `shed`, and the adapters and the replayer put nothing. That put would need the same shard.

Two silences are still misses, on purpose. One is a holder that does not answer: its keys must be put again, or they would be missed for as long as it is away. The other is a host that is asked for its sessions, for the same reason.

**Tests.** `a_key_whose_shard_answers_late_is_found` and `a_key_whose_shard_is_silent_is_unknown_and_not_absent`. The judge of `tensorkeel check` used to blame any `shed` without a fetch limit. It now allows one by keys, during a fault, after a second or [when its timeout has run out](bugs/resolve-is-shed-after-a-restart.md).

**Cost.** A resolve that ends at a key of a silent owner waits for the takeover, as its put always did. Nothing changes while owners answer in 250 ms.

## A turn whose put is unknown too

With half the hosts lost, a fallen-back append was `Unconfirmed` for as long as its first key's shard was down. The documents said to repeat it, so agents that did got stuck, all of them in the end.
Storing the blocks anyway could give a key a second version. So the append now returns no versions, and the turn counts the blocks as `unsaved`.
That goes for any `Unavailable` or `Unconfirmed` of that put, since it may also need the shard of a rival's chain, or of keys that it has lost.
