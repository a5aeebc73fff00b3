# A file that was replaced during a publish was saved cut short

**How it showed.** A longer file took a listed one's name before it was hashed. The publish saved the start of it, and the version's name was spent.

**Found by.** The independent audit of saved weights.

**Cause.** The length came from the listing, and each piece from whatever had the name at that time.

**Fix.** Each read compares the file's inode, length and time of change with the listing's, or an object's size and tag. A difference fails the publish.

**Test.** `a_file_that_has_grown_or_been_replaced_since_it_was_listed_is_not_read` and `test_an_object_that_is_replaced_in_s3_is_not_saved_cut_short`.

**Cost.** One `fstat` for each 4 MiB. A file that is merely touched fails the publish too, which then resumes when it is repeated.

**A test that this broke.** `safeguards::without_verify_writes` needs a changed source to reach the holders, and the publisher now noticed it first. Its story still makes that change, and then another that keeps the file's time.
