# A restore freed the names that only absent nodes knew

**How it showed.** After a restore, a later version's name took other contents while both its holders were away.

**Found by.** Not recorded. It was a known issue, with a script.

**Cause.** Only they knew the name, and a publish did not wait for them.

**Fix.** A publish under an unknown name is `Unavailable` while two or more former members are absent. They are listed even if the backup has no version.

**Test.** `no_name_gets_contents_after_a_restore_while_those_that_may_know_it_are_away`.

**Cost.** One more read of etcd for each publish. After a restore, all former members but one must be started or forgotten first. Holders that neither the backup nor any running node knows are not waited for.
