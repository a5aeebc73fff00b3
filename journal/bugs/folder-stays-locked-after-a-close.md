# A drive's folder stayed locked for a moment after it was closed

**How it showed.** `a_file_that_shrinks_keeps_its_records_once_there_is_room_for_them` failed once, with "the folder is in use".

**Found by.** CI.

**Cause.** The lock ended when its descriptor was closed. Another test was starting `fincore`, and until a new program runs, it has a copy of every descriptor.

**Fix.** Closing the drives unlocks their folders. The test that failed is unchanged.

**Test.** `a_folder_is_free_at_once_although_other_threads_are_starting_programs`.

**Cost.** None.
