# After the upgrade, a former drive kept erased blocks (partly open)

**How it showed.** A host began the new release with `cache_disk = 0`, and its settings still named `cache_dirs`. An erasure named no node, and the tenant's blocks stayed in that host's file.

**Found by** an independent tester (a model).

**Cause.** Earlier releases kept no list of their directories, and the settings dropped `cache_dirs` if `cache_disk` was 0.

**Fix.** A node without `cache_disk` also clears the directories that its settings name. It deletes only files whose names have its own fingerprint.

**Test.** The story `tenants::no_blocks_stay_in_a_directory_that_only_the_settings_name`.

**Cost.** While such a node cannot read one of those directories, erasures name it. One that does not exist is no obstacle.

**Left.** A directory that was taken out of `cache_dirs` before or at the upgrade is recorded nowhere, so no node can find it. `known_issues/upgrade-leaves-an-unnamed-drive.py` shows that. The changelog says to delete it by hand.

**Wrong guesses.** None.
