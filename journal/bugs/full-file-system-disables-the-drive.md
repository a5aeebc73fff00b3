# On a full file system a drive lost pages, and then failed for good

**How it showed.** A log filled the file system while sessions came and went. The cache's file lost 20 KiB, and took next to no writes for as long as the file system stayed full.

**Found by.** An independent tester of the core.

**Cause.** An erasure punched a hole and allocated it again. Another writer took the blocks in between, and each write that needed them failed the whole drive.

**Fix.** An erasure punches only while 256 MiB are free, and otherwise overwrites.

**A first fix was wrong.** On ext4 it marked the range as unwritten, which keeps its blocks. An independent tester of that fix found all 40 freed blocks on the device afterwards, since neither `discard` nor `fstrim` reached them.

**Test.** `an_erasure_gives_none_of_the_files_space_to_a_crowded_file_system_even_for_a_moment`, and for the first fix `an_erasure_gives_its_blocks_back_to_a_file_system_with_room_so_that_the_drive_can_discard_them`. Both testers' cases pass on ext4. XFS was not tried.

**Cost.** On a nearly full file system, erasing wears the drive as writing does. A program that takes over 256 MiB between two calls could still take a hole's blocks.
