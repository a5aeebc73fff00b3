# A superseded handle gave blocks that it had replaced

**How it showed.** A host was cut off while a successor replaced the last block of its session. Once it was back, the old handle repeated that replacement, which succeeded. Its next resolve gave the replaced block.

**Found by.** Suspected while working out [which records a handle can trust](handle-misses-while-its-shard-stalls.md), and then shown on real processes.

**Cause.** A repeat changes nothing in the directory, so it changed no list here. It counted on the notice of the successor's change to have cut the copy. That may be lost, and the question that makes up for it may come later than the resolve.

**Fix.** A repeat cuts the copy where that contradicts it, as the notice would have. The copy then no longer counts as at home.

**Test.** `a_handle_that_repeats_a_replacement_of_which_its_host_has_not_heard_loses_what_was_replaced`.

**Cost.** One pass over the copy's chunks for each repeat.
