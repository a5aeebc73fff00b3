# Drained hosts used up a stripe's horizon

**How it showed.** Of 20 hosts, the 15 that follow one on the ring were drained and stopped. That one then wrote whole chunks to its own drive, beside four hosts
with empty ones, and its crash lost 72 of 120 written blocks. A drain in the same scene failed with "no host that stays has drives".

**Found by.** A review of hosts that leave for good.

**Cause.** A stripe's members were the first 16 on the ring. A drained host stays on the ring until an operator forgets it, and so counted among them.

**Fix.** The horizon ends after 16 members that are neither draining nor stopped. Those that are still count as members among the first 16, since they may
have fragments, or take what others flush in a stop of the whole cluster. So a stripe has at most 32 members. Both scenes now lose nothing.

**Not chosen.** Taking every member up to the 16th that stays. In a stop of the whole cluster that is all of them, and ranking members is quadratic.

**Left.** Hosts that crashed and were never forgotten still count. The topology has no cheap mark for them, and it takes 13 such neighbours on the ring to narrow a stripe.

**Test.** `members_that_have_left_do_not_use_up_the_horizon`.
