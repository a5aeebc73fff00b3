# An abandoned upload stayed while the watch on etcd kept breaking

**How it showed.** With `abandon_after` at 12 s and etcd restarted every 8 s, all its files were there after 67 s.

**Found by.** An independent tester of the operator's tools.

**Cause.** Every new watch has all records read again, and each reading began the time anew.

**Fix.** A reading that finds the upload and its placement groups unchanged keeps the time.

**Test.** `an_abandoned_upload_goes_although_the_watch_on_etcd_keeps_breaking`.

**Cost.** Time for which etcd is away now counts towards `abandon_after`.

**What is left.** A node's restart still begins the time anew, so the files stay if every holder restarts that often: `known_issues/restarts-keep-an-abandoned-upload.py`.
No fix was tried. The records have no time, and going by the files' own would let a wrong clock end a publish that is under way. It costs only space, and `tensorkeel models delete` frees that.
