# A refused put starves others (open)

**How it shows.** After one large put was refused, others as large get `Full` while engines keep hitting by keys, although they would fit.

**Found by.** It was [an admitted fault](../admitted-faults.md).

**Cause.** A reservation holds new views back until it has its room, but not for 10 s after one as large was refused.

**Test.** `known_issues/refused-put-starves-others.py`, which is expected to fail. Its control has no earlier refusal.
