# A repair stored a shared shard several times

**How it showed.** Eight versions shared a base of 16 MiB, and took 64 MiB of each disk of 96. One disk was replaced. It got four files of the base and was full, and three versions stayed on one copy.

**Found by.** An independent tester of the operator's tools.

**Cause.** Placement groups are repaired together, and a file can be linked only once it is durable. An order waited for another that brought the same shards only if space was short already.

**Fix.** It always waits while an advancing order brings a shard that it lacks, and then links the file. The same holds for two publishes at once. It does not wait for a manifest, which all placement groups of an upload share.

**Test.** `a_shard_is_brought_by_one_order_at_a_time_however_much_room_there_is`.

**Cost.** Orders that share a shard which the disk lacks go one after the other until it is there, even if it is small.

**An order that stalled still stored a second file.** Nobody waits for an order that has not advanced for 5 s, so that a stuck one holds up no repair. If it went on, its shards were there twice.
Now an order that finds, as it indexes a file, that another has brought the same blob since it looked, renames a link to that file over its own. The name has the right bytes at every moment, so nothing is deleted.
The other file is not read again: it was verified and synced during this very order. To look before the sync would save that sync, but two orders that end together would both miss each other.
The test is `two_orders_that_write_one_blob_at_once_end_with_one_file`. The second file still takes room while it is written, and files that an earlier release doubled stay so.
