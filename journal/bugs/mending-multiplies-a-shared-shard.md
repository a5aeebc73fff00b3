# Mending stored a shared shard once for each version

**How it showed.** One bit flipped in a shard that eight versions share. The holder then had eight files of it.

**Found by.** An independent tester of [the fix that caused it](shared-rot-is-mended-once.md).

**Cause.** All names were mended at once. A damaged file counted as present, so no order claimed it or waited for another.

**Fix.** A file whose damage is known counts as missing. An order that finds damage reports the other names when it ends. It also reports a file that it wanted to link to, which was left to the scrubber.

**Test.** `a_damaged_file_with_several_names_is_fetched_by_one_order_at_a_time`.

**Cost.** Those placement groups are mended one after another.
