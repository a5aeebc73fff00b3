# Pins multiply a tenant's quota

**How it showed.** A tenant with 32 MiB stored a pinned session of 28 MiB on each of four hosts, and kept all.

**Found by.** An independent tester (a model).

**Cause.** A refused call was given its room on the assumption that other nodes would evict. No report said what they could not.

**Fix.** Nodes report what they have pinned, and no share grows into that. A new refusal waits one report for those before it, which may have been served meanwhile.

**Test.** `no_host_is_given_what_others_have_pinned` in `crates/simcluster/tests/stories/shares.rs`.

**Cost.** A report has one more figure. Of two hosts that are refused together, the later may wait a second longer.
