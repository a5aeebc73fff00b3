# On a full file system a drive lost pages, and then failed for good

**How it showed.** A log filled the file system while sessions came and went. The cache's file lost 20 KiB, and took next to no writes for as long as the file system stayed full.

**Found by.** An independent tester of the core.

**Cause.** An erasure punched a hole and allocated it again. Another writer took the blocks in between, and each write that needed them failed the whole drive.

**Fix.** On ext4 an erasure zeroes the range, which keeps its blocks. Elsewhere it punches only while 256 MiB are free, and otherwise overwrites.

**Test.** `an_erasure_gives_none_of_the_files_space_to_others_even_for_a_moment`, on ext4. The tester's case then lost no page. XFS was not tried.

**Cost.** On a nearly full file system other than ext4, erasing wears the drive as writing does. There, a program that takes over 256 MiB between two calls could still take a hole's blocks.
