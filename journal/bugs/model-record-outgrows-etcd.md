# A model with long names outgrew etcd before its 4,000 names

**How it showed.** With names of 128 bytes, etcd refused an edit at about 3,000 aliases, as too large a request. With long names of versions it came sooner.

**Found by.** The independent audit of saved weights.

**Cause.** An edit sent the record twice, as the comparison and as the value. And each version repeats its own name and its model's, so 4,000 of them take 1.8 MB, where etcd allows 1.5.

**Fix.** A record of over 256 KiB is compared by its revision. One of over 1 MiB is stored without the repeats, so that none is larger than about that. A restore no longer adds a large record to a batch that is nearly full.

**Test.** `a_model_with_4000_of_the_longest_names_can_be_edited_and_restored`.

**Cost.** One more read for each edit of a large record. Format: an earlier release reports a compact record as damaged. It could never write one so large, and backups are unchanged.
