# A former directory of the cache kept erased blocks

**How it showed.** Nodes were given `cache_dirs` in place of the default. Two minutes after a tenant's erasure, all its blocks were still in their data directories.

**Found by** an independent tester (a model).

**Cause.** A node looked only at the directories that were named at its start.

**Fix.** It lists every directory in `cache-dirs` in its data directory. At each start it deletes its own files in the others, and in the default. It leaves a file that a link leads to, or that another node owns.

**Tests.** The story `tenants::no_blocks_stay_in_a_directory_that_the_cache_has_left`, and `only_a_node_s_own_files_in_directories_that_it_has_left_are_deleted`.

**Cost.** A start that omits a directory by mistake loses that drive's fragments. Of the directories that were left under an earlier release, [only some are known](upgrade-leaves-a-former-drive.md).

**Wrong guesses.** None.
