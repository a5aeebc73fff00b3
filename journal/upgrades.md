# Upgrading without a stop

## The problem

Both ends of a connection had to have the same `PROTOCOL_VERSION`. Every change of a message meant stopping the cluster and losing its cache.

## Agreeing on a version

A caller sends its first messages without waiting for the callee's answer, and they are encoded when they are queued. So it has to know the version beforehand.

| option | cost |
|---|---|
| Ask in the handshake | A round trip on every new link and stream, and a queue of unencoded messages |
| Speak the oldest version until told otherwise | It does not work: a release's oldest is one that its successor has dropped |
| Try the newest, and call again when refused | Every first link and stream to an older peer fails, in the middle of a turn |
| One version for the cluster, raised by the operator, as in Kafka | A second step for each upgrade, after which there is no rollback |
| **The range is in the member's record** | 3 bytes in etcd. A caller needs that record anyway, for the address |

Only the last was built. A message can still be queued for a node whose record has yet to arrive. If that node turns out to be older, the link is reset, which its users must expect anyway.
An engine already waits for the node's welcome, so the version comes with that.

## Changing a message

postcard has no tags, so an old reader cannot skip a new field. Protobuf or CBOR would allow that, but would change every message type and add bytes to each field.
Instead `Since<N, T>` writes nothing for a reader below version N. Serde cannot pass a field any context, so the version is in a thread-local for the length of one frame.

## The test

`make test-upgrade` applies `tools/next-protocol.patch` to a copy of the tree. A cargo feature would have put the test's fields into production code, and an old commit needs the history.
Four nodes go to the new build and back, one at a time, under eight agents. That runs with engines of either version, and both plain and with TLS and disks.

| new build | outcome |
|---|---|
| four new fields | 26,619 turns over four round trips; none failed, and none missed a block |
| the same, but the field of a stream's `Pull` is sent to old nodes too | fails: a turn found 1 of 21 blocks |
| the same for the directory's `Request` | fails: a turn was unconfirmed |

A turn that is under way on the host that stops is repeated on another, as a router would do. No other error is excused, except that `Moved` opens the session again.

## From 771ca8f

Three nodes of a real build of that commit saved two models, one of 210 MB, with aliases, a deleted version, a quota and a policy switched off. This build started on the same etcd and disks, and rolled both out.
The old build then started again, and rolled out a version that the new one had saved. Nothing needed converting.

`before-negotiation.tar.gz` in the tests is 6 KB of the same without the large model: the three data directories, a backup, and etcd's records from its JSON gateway.
