# A quota that was set while blocks were viewed or pinned was not enforced

**How it showed.** A turn viewed 10 MiB while a quota of 2 MiB was set. The node kept all of it after the turn, until that namespace next reserved memory there.

**Found by.** An independent tester of the core.

**Cause.** A new quota was trimmed to once.

**Fix.** The trim is repeated each second until it succeeds, or the quota is replaced.

**Test.** `a_quota_that_is_lowered_evicts_what_was_viewed_or_pinned_once_it_no_longer_is`.

**Cost.** While pins keep a namespace over its quota, one search for something to evict each second.
