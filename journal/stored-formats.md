# Stored formats

**The problem.** At 765fa00e the saved directory was the wire's `Checkpoint` in postcard, which has no tags. A file of another protocol version was ignored with a warning,
and so was one that could not be read. The node then joined without its replicas, the shards began again empty, and the sweep erased the drives.
So raising the protocol version, or one new field in `Session`, would have wiped every cache. Labels on the drives, etcd's records, backups, manifests and the header of a fragment
were all live types too. No fixture had a saved directory or drives.

**What was done.** The crate `stored` has the stored types, and depends on no other crate of the workspace. So the compiler keeps live types out of them.
The conversions name every field, so a new live field does not compile until somebody has decided how it is stored.

| what | format | grows by |
|---|---|---|
| the saved directory | frames of Protocol Buffers, with chunks and links in columns | a tag, or a column |
| a label | Protocol Buffers. Format 9's begin with a byte below 3, which no tag is | a tag |
| etcd's records, and backups | the same postcard head as before, then a tail of Protocol Buffers | a tag in the tail |
| a manifest, and a fragment's header | as before, but from frozen tuples | a new kind |

## The saved directory

Three made-up shards, each saved and loaded three times, without the file's checksum and I/O. The build was the development one (`opt-level = 1`) on a busy machine,
so the times compare only with each other. Each is the median.

| shard | bytes, 9 and 10 | save, 9 and 10 | load, 9 and 10 | import of 9 |
|---|---|---|---|---|
| 10,000 sessions of 400 chunks | 149 MB, 125 MB | 487 ms, 266 ms | 325 ms, 142 ms | 504 ms |
| 400,000 sessions of 4 chunks | 103 MB, 71 MB | 576 ms, 501 ms | 570 ms, 537 ms | 1,231 ms |
| 500,000 chains of 2 chunks, and a million links | 107 MB, 74 MB | 739 ms, 664 ms | 928 ms, 674 ms | 1,232 ms |

Size matters beyond speed: the file has a limit, and shards beyond it are left out. A larger format could have lost shards at the first stop after an upgrade.
The parts of the gain, by arithmetic: columns take a chunk from 37 bytes to 31, where a message for each would take about 47. Tables of namespaces and processes take
about 60 bytes off a session, which pays for its tags three times over. An import is slower than a load because it goes through format 10's types. That happens once,
and leaves one conversion to live types instead of two.

| option | why not |
|---|---|
| Keep postcard, and freeze a copy of the types for each change | Each of the planned changes to a session's record would need an importer of its own |
| Tags on the wire's types | Every turn would pay for them, and a change for the wire would still change the disk |
| One message for a whole shard | Four million entries would be in memory twice. Parts of 4,096 are not |

## A field that an older reader does not know

Protocol Buffers skip it. That is wrong here: a reader that skipped a tenant or a rank would serve the record as something else, and save it again without that field.

| option | verdict |
|---|---|
| A list of required features in the header, as in ext4 | The writer must remember to declare each, and forgetting is silent |
| A range of tags that may be skipped, as in PNG | It needs a parser of our own, and no planned field needs it: a release reads a field one release before it writes it |
| Refuse every unknown field | Chosen. It is one comparison, since prost gives a value one length: `encoded_len() == bytes.len()`. A default is not written, so a later file that uses nothing new still opens |

The price is two rules. A stored field is never removed, and a later message is never `required`.

A saved directory that is refused stops the node *before it joins*. A new life is proof that the old one's replicas are gone, so stopping afterwards could already have cost the shards.
An I/O error stops it too. Only a file whose checksum fails is ignored: no release could read it, and two other members have its shards.

Labels are read after the join, on a thread that may hang with its drive. One with an unknown field is neither used nor erased. To stop a node before that, a later format
leaves a file `format-N` in each folder. Format 10 writes none, since no earlier release would look for it. So going back to 765fa00e loses cached sessions, as its runbook says.
A record of etcd with an unknown field gives an error to whoever would change it, and the watch logs and skips it. The founding record's format remains the way to keep older nodes out.

## etcd's records

Shards, placement groups, uploads and members are swapped by comparing their bytes with an encoding of the value that was read. With a second encoding, every such comparison would need
both forms, or a migration that can be killed halfway. A frozen head with a tail that is empty by default keeps one encoding for each value, and needs no migration.

## Tests

`cluster/stored` opens a cluster that 765fa00e has stored, checks every byte and setting, stops it and checks again. It also kills the import at each step, and offers later and unreadable files.
`protocol::state::stored` has one record with every field, as each format wrote it. The fuzzer's target `stored` changes those, and labels.

The rehearsal of an upgrade used a patch of twelve files, which any edit near a message broke. It now adds one attribute to each of four messages, and touches none of their users.

## An independent attempt

The released binary wrote 16 clusters of one to six hosts by 260 to 700 random operations each: appends, forks, twins of freed parents, truncates, chains, attachments, pins and weights.
The new build opened each, wrote more, and was stopped three times, with two hosts killed in turn. Every byte was read up to five times over six minutes. Three of the clusters were opened after seats had been added.

| the cluster had | outcome |
|---|---|
| three drives a host, racks, certificates, two hosts, or a drained or stopped host | Nothing was lost |
| three of five directories unreadable or of a later format, for 150 s | Those nodes stopped, and nothing was lost once the files were mended |
| two truncated directories, or one truncated drive | Nothing was lost |
| six starts that got SIGTERM within 0.2 s | Nothing was lost |
| a dead host | Every session was read by name. A few were missed by key until that host returned, as the documents allow for a home that is down |
| full drives | The upgrade lost nothing. The two crashes then shortened 29 sessions and chains, and 26 in a control on the released binary |
| `forget_lost_after` of 5 s | Sessions without a block were freed, with what had been put for them |

No wrong byte was read. A cluster of more than 128 hosts was not tried. The released Python tests, which run its documents' examples, pass on the new build but for two.
One expected a long name to save nothing. The other fails with an extension from `cargo build --workspace`: `test_a_child_that_closes_what_it_inherited_can_connect`.
