# Two holders left by SIGTERM, exited with 0, and a saved version was gone

**How it showed.** Of six hosts, the two holders of a version got SIGTERM 10 s apart and were switched off, as an autoscaler does. Neither warned, and the version never loaded again.

**Found by.** A fault test that replaced hosts by SIGTERM alone.

**Cause.** A stop took for granted that the node would be back with its disk. The other holder repairs only after `repair_after` (30 s), and its own stop did not look either.

**Fix.** A stopping node leaves a placement group behind only if a node on another host says that it *keeps* it: it is not stopping, has verified the files in this life, and is not giving them up.
Otherwise the node copies the files to a host that stays, lists that host, and only then hands over sessions. If it cannot, it names the versions and exits with 1.

The argument is that of two threads and two flags. A node withdraws its own word before it asks for another's, so of two that stop together at least one finds that it cannot rely on the other.
Whoever has given its word goes over its whole disk at its own stop, listed or not. None of this needs etcd, which only lets loads find the new copy at once.

## Options

| option | why not |
|---|---|
| Drain at every SIGTERM | A rolling restart would move every model, once for each host |
| Go by the members' marks in etcd | A crashed partner has no mark, and two holders can each read the other's before it is written. Without etcd there are none |
| Have the other holder verify its files at each stop | A stop would take as long as reading the disk. It is asked to only if it has not done so since its start, or has met damage |
| Repair at once when a holder stops | It costs a copy for each restart, and still loses the version when both stop together |
| Give up after 25 s, as for sessions | 140 GB take about a minute at 20 Gbit/s. A copy that advances is now never given up, and the shipped unit and DaemonSet allow ten minutes |

## Holes that the first design had

All were found by reasoning about interleavings, before a test ran.

- **The receiver could delete what it had taken.** Without etcd its copy is not listed, so it looks surplus. It would get receipts from both stopping holders, and give it up.
  A node that gives up a copy now withdraws its word and asks for theirs, in the same way.
- **A publish could commit on two holders that had already looked.** A stopping node now fails the ping before the commit, and reads the uploads only after its mark, which fails a commit that is on its way.
  Without etcd it takes an open upload for a saved one.
- **The partner could die during the 25 s that sessions take.** The node asks again before it exits.
- **Silence looked like a stop of the whole cluster.** For the directory a wrong verdict costs misses, and here it would cost the version. So a node that is cut off must fail, while a cluster with a long dead host must stop well.
  Counting the silent against the rest fails once many departed members are unforgotten. What tells them apart is ownership: a dead host's shards have been taken over, and those of a host beyond a partition have not, as far as this node knows.
  At first one silent owner was enough to fail. The simulator then showed a whole stop that took 10 s and failed, because a host had lost power just before. Now it takes a third of the owners.
  So two holders of three that leave while the third stalls still wait for it. If over two thirds of a cluster stop and all the rest is silent, that is taken for the whole.

**Test.** `saves::stops`: holders that leave in turn and at once, with and without cache disks; a receiver that leaves halfway; no etcd; a damaged partner; no taker; a partition; a rolling restart; and whole clusters of two and three.

**Cost.** A stop asks one question for each placement group, twice, and reads each upload's record. That runs beside the handover of sessions. A node without weights does nothing.
Stopping a whole cluster host by host now moves the weights onto the last hosts. One SIGTERM and a crash of the other holder within `repair_after` still lose a version if the first disk never returns: that is two losses.

## A silent host is an owner for less than a second

An independent test lost a version with two exits of 0. Of three hosts, the one without a copy was paused for 5 s, and both holders then got SIGTERM. They had taken over its shards, so no *owner* was silent, and they took themselves for the whole cluster.
The same happened with two of four and two of six hosts, when the others were paused or cut off one by one: 4 losses in 4 runs. Cut off all at once, the others keep their shards, and the holders failed as they should, in 3 of 3 runs.
So ownership does not tell a dead host from a stalled one, and the two sentences above about a third were wrong.

**Fix.** A third of the *hosts* being silent is enough too. Hosts that have left by SIGTERM or a drain have a mark, and count on neither side.

| option | why not |
|---|---|
| Count only hosts that lost their shards lately | A partition may last longer than any such time, and a node that has just started knows none |
| A third of all members | Those that an autoscaler has removed would outnumber the silent |

**Cost.** If a third of the hosts have lost power and are not forgotten, a stop of the rest takes about 10 s longer, and holders exit with 1. Nothing is lost by that.
A host that refused connections still counted as stopped: see the next section.

**Test.** `holders_do_not_take_themselves_for_the_whole_cluster_once_a_stalled_host_has_lost_its_shards`.

**What held,** before this fix, on real processes. Of five hosts, one to three at a time got SIGTERM and lost their disks, beside a stream of publishes, with etcd paused in a quarter of the rounds: in 103 stops, all exited with 0, none of 175 acknowledged versions was lost, and none was ever listed as lost.
Without etcd, a copy was handed on twice in a row, in 2 of 2 runs. In clusters of two, three and five, 20 stops of rolling restarts and 9 whole stops all exited with 0.

## A crash is not a stop

Of three hosts, the one without a copy crashes, both holders get SIGTERM and exit with 0, and the crashed node is restarted into a cluster without the version.

**Fix.** A process that refuses connections counts as stopped only if it has a mark or has said that it stops. Otherwise it has crashed, and counts with the silent towards the third of the hosts.
The holders then try for 8 s, so a node that its supervisor restarts takes the copy. If none does, they exit with 1.

| option | why not |
|---|---|
| Go by the marks alone | Without etcd there are none, and a node without weights or drives ended before anybody had asked it. So each node now tells up to 64 others when it begins to stop, without waiting for them |
| Any crashed host forbids a whole stop | A large fleet always has one, so every holder would fail at every planned stop |
| Count a crashed host even if it is the other holder | It comes back with the version. A pair with one crashed node could never stop well |

**Tests.** Three stories in `weights`: the crashed node stays down, is restarted, or had in fact stopped without etcd.

**Left.** If over two thirds of the hosts get SIGTERM and no other node runs, that is still taken for a stop of the whole cluster, whose disks are expected back.
