# A backup overwrote one of a later format

**How it showed.** `metadata backup` replaced a file that a later release had written, without comparing the two.

**Found by.** An independent tester of the operator's tools.

**Cause.** Whatever could not be decoded was taken for damaged.

**Fix.** The command refuses, and asks for a new file.

**Test.** `a_backup_of_a_later_format_is_not_overwritten`.

**Cost.** After a rollback to a release with an older format, regular backups fail until that file is moved.
