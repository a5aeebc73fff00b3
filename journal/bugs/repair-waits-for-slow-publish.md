# The repair of a last copy waited for an unrelated publish

**How it showed.** Two models had the same `tokenizer.json` of two bytes. One was being published from a slow source, and the other stayed at one copy until that had ended.

**Found by.** An independent tester of [the fix that caused it](repair-multiplies-shared-shards.md).

**Cause.** An order waited for any other that had yet to bring any of its files.

**Fix.** An order that fetches never waits for one that is being sent its bytes. And nobody waits unless what they have in common is a sixteenth of what the other has left.

**Test.** `a_repair_does_not_wait_for_a_publisher` and `nobody_waits_for_a_large_order_because_of_a_small_file`.

**Cost.** In those cases a shared file is stored twice on that host.
