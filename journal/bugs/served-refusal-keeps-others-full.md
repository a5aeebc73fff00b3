# A refusal that was served keeps other hosts full

**How it showed.** A tenant's append got `Full` for a minute, after another host's had been refused once and then stored.

**Found by.** An independent tester (a model).

**Cause.** A node reported a refusal for a minute, whatever had become of it. Two that did not fit the quota together each got too little.

**Fix.** A refusal that has not recurred for five seconds is forgotten as soon as all nodes' refusals exceed the quota.

**Test.** `a_refusal_that_was_served_gives_way_to_another_hosts` in `crates/simcluster/tests/stories/shares.rs`.

**Cost.** The session that was served first then has no precedence, and is evicted for the later one.

**Wrong guesses.** That a refusal should end once its call is served. Its minute is also what keeps the new session whole while idle nodes evict.
