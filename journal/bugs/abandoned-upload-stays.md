# An abandoned upload stayed while the watch on etcd kept breaking

**How it showed.** With `abandon_after` at 12 s and etcd restarted every 8 s, all its files were there after 67 s.

**Found by.** An independent tester of the operator's tools.

**Cause.** Every new watch has all records read again, and each reading began the time anew.

**Fix.** A reading that finds the upload and its placement groups unchanged keeps the time.

**Test.** `an_abandoned_upload_goes_although_the_watch_on_etcd_keeps_breaking`.

**Cost.** Time for which etcd is away now counts towards `abandon_after`.

## Restarts began the time anew too

The files stayed for as long as every holder restarted once in `abandon_after`, which is a day: a daily rolling restart was enough.

| option | why not |
|---|---|
| A time in the record, or the files' own | A clock that is a day ahead would end a publish that is under way |
| A lease in etcd | etcd revokes healthy leases when its members pause |
| Count restarts | A node in a crash loop would end a live publish within seconds |

So each holder adds up the time for which it has *run* while the upload's stamps were unchanged, on its monotonic clock. It writes that to `open-uploads.json` at each tick, without a sync.
Every error makes the count smaller: time while the node is down, the part of a tick before a crash, and a file that is lost or old. A node that never lives for 0.2 s never counts, and cannot delete files either.

**Test.** `an_abandoned_upload_goes_although_its_holders_keep_restarting`.

**Cost.** One small write every 5 s on a node that has files of an open upload.
