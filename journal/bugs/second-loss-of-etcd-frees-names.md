# A second loss of etcd freed names

**How it showed.** After one backup was restored into an empty etcd twice, a later version's name took other contents.

**Found by.** Not recorded. It was a known issue, with a script.

**Cause.** After the first restore only etcd's archive had the name, and no watermark.

**Fix.** A watermark keeps the records from before each restore, and the node tells every later restore of them.

**Test.** `a_forgotten_name_stays_spent_however_often_etcd_is_lost`.

**Cost.** A watermark grows by up to one record for each model and restore.
