# Blocks crossed a cluster with certificates in clear

**How it showed.** A cluster with certificates and default settings moved a session whose blocks repeated a marker. A capture of the network had the marker.
A KV cache can be turned back into its conversation, so an operator who had secured the cluster was still showing those to the network.

**Found by.** A review of faults, which read the loopback of a network namespace while a session moved.

**Cause.** A choice. `--encrypt-payloads` was off because it takes a fetch from 0.36 to 1.15 CPU s/GB, and the documents warned of that. Both shipped deployments had certificates and left it off.

**Fix.** The setting has three states. Unset, it follows `--certs`.

The transport needed no change. Each way that a payload can take was checked:

| payload | travels on | is encrypted because |
|---|---|---|
| a small fetch | a link | links never leave TLS |
| a large fetch, a forwarded block, a spare copy | a stream for chunks | every stream is made by `Stream::call` and `Streams::accept`, which keep TLS unless ALPN has agreed on clear |
| fragments, weights, saves | their own streams | the same |
| anything through a third node | a relay | TLS runs between the two ends, and the third's setting plays no part |
| between two nodes that disagree | | a node that encrypts does not offer the other protocol, and a missing ALPN counts as encrypted |
| RDMA | | a node that encrypts opens no device, and an encrypted stream is never framed |

**RDMA with certificates.** One of the two has to give way.

| with neither choice given | then |
|---|---|
| RDMA wins | The leak stays, for the largest fleets |
| Encryption wins, with a warning | An upgrade moves a fleet from its cards to TCP, perhaps on a slow management network, and only a line of log says so |
| **The node does not start** | The operator decides once. `tensorkeel doctor` fails in the same way beforehand |

An explicit `true` with `--rdma` stays on TCP with a warning, as before.

**What one node's setting cannot do.** It covers that node's streams. Two others that have turned encryption off may still pass its blocks between them.

**Tests.** `a_stranger_on_the_path_reads_a_block_only_if_the_operator_has_turned_encryption_off` taps a real node's port, while a member that wants payloads in clear fetches from it.
`a_node_without_certificates_stays_off_the_network_unless_told_otherwise` has the refusal. The transport's tests already covered mixed settings, relays and RDMA.

**Cost.** The 0.8 CPU s/GB above, which was not measured again. An encrypted stream copies each byte through two buffers of 64 KiB, and opening records in place would save some of that.

**An independent attempt.** Four real nodes with certificates ran in a network namespace whose loopback was captured. Markers were in names, keys, blocks and weights.
They went by small and large fetches, moves, prefetches, forks, puts, spares, fragments, a drain and a partition of two hosts. No marker was seen in two runs with the defaults, or in three with one node in clear.
With all nodes in clear, every payload's marker was seen. Each capture had about 27,000 packets, and missed under 5% of them. RDMA was not tried.
