# etcd loses a publish while its witnesses are silent

This is open for a bare name: `known_issues/etcd-rollback-without-witness.py` shows it and gives its cause.

**Failed attempt.** A publish needed a majority of the witnesses to confirm and note it. That refused publishes with two hosts down, which several stories require. It was not kept.

**Found by.** Not recorded here. It was a known issue with a script before this attempt.

## No rule ends it without refusing ordinary publishes

Take four hosts, A to D, and two runs. In both, C and D are down at first, and etcd is stopped and started.

| | run 1 | run 2 |
|---|---|---|
| A and B | publish `policy@1`, and die | publish nothing, and die |
| etcd then starts | from its earlier disk | from that same state, having lost nothing |
| C and D start | and are asked to publish other contents | the same |

C and D have the same disks in both runs, read the same bytes from etcd, and meet the same silence. So they answer alike.
To keep the name, either A and B must refuse in run 1, or C and D in run 2. Each pair then has a sound etcd and two healthy hosts, which is all that a publish is promised to need.

So the hosts that note a name must overlap with those that are asked before the next publish. Two of four need not.

| other idea | why it fails |
|---|---|
| Ask for a majority only after etcd's term has changed | The term is the same in both runs. Every election would also stop publishes while half of the hosts are down |
| Ask for one only after a node's own restart | C and D may have been cut off instead. It also refuses run 2, a power cut from which half of the hosts return |
| Go by clocks, or by etcd's uptime | They are the same in both runs |
| Wait for the silent hosts until they are forgotten | That is the failed attempt: it refuses run 2 |

## What is exact: a reference

Whoever published knows the digest, even if no running host does. So a publish returns `VERSION:DIGEST`, and loads, checkouts, rollouts and moves of an alias take that wherever they take a version. It costs no message, and no pass over bytes.

- A rollout passes the digest that it found to each node, which keeps it in its declaration. A node that was down during the rollback no longer loads the new contents under the old declaration.
- An alias stores no digest. It lies in one record with its version, so both are lost together. Its move checks the digest against the reading on which its write rests.
- A checkout checked its digest at its first open, but not at the second, which names only some shards. It now does.

A string was chosen over a new argument, since every adapter and command passes it on unchanged.

**Test.** `test_a_reference_refuses_the_contents_that_its_name_got_after_etcd_lost_its_publish`.
