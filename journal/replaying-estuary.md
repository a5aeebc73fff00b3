# Replaying Estuary

**The problem.** The replayer ignored fields that it did not know. A trace with a hybrid's state, ranks or several links therefore ran as an easier one, and gave a figure all the same. Hosts could not leave for good.

`bench/estuary.py` writes the new workloads. Seven of them were compared with the traces of the target's own generator, byte for byte, on one seed. The eighth, `estuary`, is the first part of `estuary-turnover`.
Commit 8c60e2a9 has this replayer and the released nodes, plus a counter of messages. So it is the baseline for every new figure.

Each rule that left a choice was read the way that is harder on the layer.

| rule | options | choice |
|---|---|---|
| A turn resolves the last state before it cuts it | A second resolve for the state, or one over the uncut session | One. The second would add a round trip that no engine makes. A rewind then resolves blocks that it is about to cut, since a resolve is of a prefix |
| If the state is missed, the whole context is charged | Also store it all again, or only what is absent | Only what is absent: the layer still has the rest |
| An attempt fails after its write may have cut the state | Resolve the state again, or go on | Go on. The engine has it, and asking again would count the replayer's own write as a wrong answer |
| A new host takes a number after `for` seconds | Turns return when it is ready, or when it starts | When it starts, as after a kill. A slow join then shows in the tail |
| A retirement's `for` | From the SIGTERM, or from the exit | From the SIGTERM. The node's counters are read until it ends, so its handover is paid for |
| Processor time on payloads | Counters in the node, or all threads but the first, from `/proc` | The latter. It needs no help from the node. It includes the scrubber, and leaves out small payloads that travel in messages |
| The skew of load, averaged over the run | Each 3 s alike, or by their loads | By their loads. Otherwise a last window with one turn has a skew equal to the number of hosts |

`ranks`, `links`, `writers`, `base`, `changed` and `parts` are refused as unknown until the layer has the calls for them. So `training` cannot be played yet.

**A cost in the harness.** Each start of a host worked out every host's partition from a list of all hosts, even with no partition in force. With 144 of 1,152 hosts joining at once that is 190 million steps, so a whole network now skips it. It was found by reading, and not timed.
