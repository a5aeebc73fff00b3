# A stopping node claimed the last copy of a deleted version

**How it showed.** In a rolling restart under load, a node exited with 1: "this disk may have the last copy of" a version that had been deleted 0.4 s after the SIGTERM.
Beside a paused host, four of seven such stops were still going after 40 s.

**Cause.** `LastCopies` read the records once, and noticed a deletion only when none of the group's files was left. A shard that another version shares stays, so the group still counted, and could never be copied.
The simulator showed that the long stops have the same cause. The receiver looked for each deleted file on the paused holder, for 3 s a time.

**Fix.** The record is read again before each try and after each round. A group whose directory has gone is dropped even if etcd does not answer.
One slow answer used to end all reading for the rest of the stop, and now does so for one round.

| option | why not |
|---|---|
| Look only at the group's own directory | The repairer removes it some time after the tombstone, and not while the stop has it locked |
| Watch the uploads | A watch may be lost, so the reads would be needed too |

**Beside it, two prunes reported the same deletion.** Both wrote the same record, and each took the result for its own.
etcd's own answer cannot tell either, since a request may be sent twice. A deletion now leaves a random receipt in the ring that aliases use, and the loser is answered as if it had come later.

**Tests.** Two stories in `training`, each seen to fail without its fix.
