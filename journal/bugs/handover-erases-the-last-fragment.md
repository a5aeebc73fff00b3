# A holder could erase the last good copy of a fragment

**How it showed.** By reading, in three ways, each then shown by a test.

**Found by.** Reading the code. Who read it is not recorded.

**Cause.** A drain erased a fragment whose read had taken 10 s, also if turns or a pause of the node had held it up.
A holder acknowledged a handover of a fragment that it had and was about to erase, as when one drain is undone and the heir's begins. Both then erased it.
And a holder erased its copy because another listed one, on a drive that gave only errors.

**Fix.** A drain gives up only a fragment whose read has failed. A holder neither vouches for, nor takes over, one that it is about to erase, or that is on a drive whose last operation has failed.

**Test.** `a_drain_erases_no_fragment_whose_read_is_only_late`, `a_holder_that_is_about_to_erase_a_fragment_does_not_take_it_over` and `no_copy_is_erased_for_one_on_a_drive_that_fails`.

**Cost.** A drain waits for a drive that is slow but works. A copy that had rotted unnoticed was still relied on, until [a later fix](good-fragment-erased-for-a-rotten-one.md).
