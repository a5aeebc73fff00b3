# A clean stop lost every session once weights had filled the disks

**How it showed.** Versions were published until one got `Full`. At the next stop of the whole cluster each node logged "cannot save the directory", and none of 3,000 sessions was left.

**Found by.** An independent tester of the core.

**Cause.** The saved directory was a new file, and nothing had set its space aside.

**Fix.** Once its drives are open, a node allocates that space beyond the end of the empty file `directory.new`, and a stop writes into it. Once the next life has used the file, that is overwritten with zeros and becomes the draft again, so its space is never free.
The first fix removed it and allocated anew. An independent tester of that fix had a log take the space in between, and a later stop lost everything.
Another tester lost it by a stop before the file was used. The two files are then exchanged: `a_file_that_is_replaced_before_it_was_used_keeps_its_space_too`.
A node that cannot have all of it takes half of what is free, logs that, and tries again every 2 s.

**Test.** `the_directory_is_saved_into_space_that_was_set_aside_at_the_start`. It shows the reserve and its use, and `a_used_file_keeps_its_space_for_the_next_and_nothing_of_its_contents` that it lasts. The tester's case, on full file systems, then kept 3,000 of 3,000.

**Cost.** An eighth of `cache_disk`, and at most 1 GiB, is always taken in `data_dir`. For a moment after a start it is twice that.
