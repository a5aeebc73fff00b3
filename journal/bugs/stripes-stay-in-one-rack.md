# Stripes from before a second rack stayed in the first

**How it showed.** Sessions that were written before a second rack joined were lost with the first.

**Found by.** The independent audit of racks, readiness, policies and the picker.

**Cause.** Nothing moved fragments. Moving is not enough either: of three fragments in two racks, one rack has two.

**Fix.** Holders [compare](growth-loses-sessions-on-disk.md). A chunk with more fragments than the cluster has racks or hosts is cut anew by its first holder, and the old fragments go once the new ones are all in place.

**Test.** `what_was_written_before_a_second_rack_joined_comes_to_outlast_the_first`, and `a_chunk_that_is_cut_anew_has_the_fragments_that_a_writer_would_make`.

**Cost.** Such chunks are written again, and take as much as new ones: twice their size on two racks. That evicts nothing, so it is left undone on full drives.
