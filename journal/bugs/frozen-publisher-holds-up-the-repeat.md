# A publish behind a frozen publisher outlasted its timeout

**How it showed.** A publisher was stopped while it sent. A repeat with a timeout of 3 s made no progress for 121 s, and did not end.

**Found by.** An independent tester of the operator's tools.

**Cause.** The first order keeps the placement group's lock until its publisher has been silent for 120 s. The second reported progress while it waited, as it [once did behind a hung disk](repeated-publish-never-times-out.md).

**Fix.** Once the order that has the lock has had no bytes for 1 s, those behind it report no progress. To another node they send `Waiting`, a new message, so that they are not taken for silent. They still end when their own publisher leaves.

**Test.** `a_repeat_behind_a_silent_publisher_ends_by_its_timeout_or_passes_it`, through the same node and through another.

**Cost.** Such a repeat now fails with `Unavailable`, where it used to succeed after two minutes. It succeeds once the first publisher has ended or been given up.
