# Open uploads and restarts

## An upload that outlived its version

`check --secure --seed 16001` flipped a bit in a file that nobody ever read again. A paused node had begun an upload after its publisher had left and its version had been deleted, and the
scrubber skipped open uploads. The first fix looked for the publisher once, on taking the offer, which only moved the pause that it takes.

Now the node reads the model's record, then looks for the publisher, and then writes on condition that the record is unchanged. A delete after the look changes the record, so the write fails and the node
looks again. Abandoning the upload afterwards was rejected: a retry on another node may have joined it, and would get a `Conflict`.

The scrubber now goes by the disk, so it also visits open uploads and directories that no parcel's record lists. It mends from the listed holders if there are any. What it cannot mend there it deletes,
since nothing else would replace it before the upload is abandoned, and a resumed publish sends it again. If the version is saved after all, that parcel is mended at once.

## A restarted disk took too long to count

After one restart, 2,503 of 2,742 saved shards were still short of a copy 30 s later. We have no log of that run, so we rebuilt its size and looked for what the time depends on. It was not the bytes:

- Parcels went in batches of four, and each batch waited for its slowest.
- Each parcel needed a receipt from the holder that had not restarted too. So that one read all its copies, and if it was silent it held a batch for 3 s, which then failed.
- Both holders did the same parcels in the same order, and one of them lost each transaction.
- Uploads were read one at a time, twice at the start and again after each write. Each time the model's record was read too, and that lists every version.
- Each receipt fsynced every directory up to the root of the file system.

Now 16 small parcels are under way at once, and the two holders start from opposite ends. Only the restarted holder vouches. That is safe because no copy is given up, and because a holder that gives up
its own rewrites the record first, which fails this transaction. Rot in the other copy is left to the scrubber, as it is when nobody restarts. Models are read once for 256 uploads, and the
directories above the weights are fsynced once.

Four hosts had 457 versions of six shards of 70 kB, all with one copy on the host that restarts. The times are until it has no unsettled shard, in unoptimised builds on a busy machine:

| from the start of the process, side by side | before | after |
|---|---|---|
| three restarts | 4.1, 4.8 and 5.5 s | 1.5, 0.9 and 1.0 s |
| each `fsync` of a node takes 20 ms more | 19.2 s | 1.8 s |
| one of the three other holders is paused | 918 shards are left after 30 s | 2.1 s |

On a calmer machine, and from the moment that the cluster was ready, three restarts took 1.7 to 2.2 s before and 0.2 to 0.3 s after.

One cause showed only once the others were gone. Pings came faster after a change of members, and a silent holder made each round of them take 3 s, so the last row was 10.9 s. They now keep their own
pace. In that run the plain restarts took 3.7 to 5.1 s, which we did not explain.

With 914 versions on two hosts, etcd's requests fell from 6,456 to 3,699, and the other holder read nothing instead of 194 MB. What remains is reading the restarted disk once. Counting a copy
without that would make the window vanish, but an old or damaged disk would then count too. A silent holder still stops the work for 3 s in every 8, while it is pinged.
