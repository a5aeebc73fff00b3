# The judge blamed a resolve whose own timeout had run out

**How it showed.** The simulated campaign `promises` failed with "a fetch was shed although its caller gave no limit", in 3 of 20 seeds. The answers came within 3 ms, with no fault under way.

**Cause.** One in a hundred of the check's steps has a timeout of 50 µs to 2 ms. A search whose time has run out gives what it has found, and [marks the rest as unknown](../unknown-is-not-absent.md), as the documents say.
That answer races the client's own timer, and sometimes wins. The judge allowed it only during a fault or after a whole second.

**Wrong guesses.** The first three cases came 1.7 to 4.2 s after a restart, which gave the bug its name. It was also taken for granted that no timeout ends in 3 ms. So a shard that still counted as down was suspected.
Logging each reason for the mark ruled that out. In three failing seeds, no shard counted as down at that moment. One listing had failed after 0.6 ms, and the other two searches logged no reason, which left their deadlines.

**Fix.** In the judge: a call by keys may also be marked once it has used half of its timeout. That is the earliest at which its node may see it end. The node is unchanged.

| considered | why not |
|---|---|
| Leave the mark off when time has run out | The caller would take the keys for absent and put them again, which is the loop that collapses under overload |
| Fail the call | The blocks that were found are still good |
| No hasty callers in the check | They are what interrupts calls at every step |

**Test.** `keys_are_unknown_only_during_a_fault_or_after_a_second_or_their_timeout`. The three seeds pass with only the judge changed.
