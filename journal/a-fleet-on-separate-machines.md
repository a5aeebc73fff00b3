# Is the tail flat on separate machines, by keys and with disks?

## The question

On one machine, `harbor` by keys with disks has a tail of seconds at 400 hosts and of milliseconds at 50. All hosts there share 32 cores and one drive, so that
run cannot tell a layer that grows with the cluster from a machine that is full. The last run on hundreds of machines had no disk tier, and its tail grew from 30 ms to 85.
Nor can one machine partition a real network, or lose what the groups' drives had not synced.

So: with a core and a disk for each host, are the tail and a node's work flat from 25 hosts to 200, and is every answer right through turnover, a partition and power loss?

200 is the smallest cluster that answers it. It is over the 128 hosts that keep the directory, and under the 256 at which this network loses packets by itself.
