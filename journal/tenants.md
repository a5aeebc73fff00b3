# Tenants

Tenants of one model shared a namespace, so nothing could be counted, limited or erased for one of them.

## A tenant is a prefix of the namespace

The other option was a field in every record, label and message. Two tenants' equal blocks would then be one chunk, which an erasure cannot remove and a quota cannot attribute.
A namespace enters versions, keys and labels already, so the prefix changes none of them. It costs one copy of a common prompt for each tenant. Only this option was built.

Requests name the tenant in `cache_salt`, because any other field would leave tenants sharing the engine's own cache. Taking every salt as a name would show secrets in listings.
The prefix's price is that every comparison of namespaces must know of it, and [several did not](bugs/tenants-were-forgotten.md).

## SGLang

Its storage backend gets only hashes. At first it had no tenants, so a tenant's blocks were stored where no erasure reached them.

| option | outcome |
|---|---|
| A table from each page's hash to its tenant | It takes a pass over every prompt, and a bound. A hash that fell out would be stored without its tenant |
| The same for a prompt's first hash only | Flat pages and the pools for windows come without their earlier keys |
| Carry the salt on SGLang's own operation, by six hooks | Built. It needs no table, and a few calls for each operation |

SGLang replaces the salt of most requests with media, and two of its three ways to write name no node of the tree. Those writes are left out once the engine has seen a tenant. No test covers them.

## An erasure closes the tenant

A namespace's drop frees what it has listed. A fork outruns that, and a dead shard leaves its blocks served and on the drives.
A generation in the namespace would make an erasure one write to etcd, but clients compute versions, and would all have to follow it.
So the rules mark the tenant as being erased, nodes refuse its calls and clear their drives, and drops repeat until nothing is listed. A host that was away converges by its rechecks and marks.
The stories in `tenants.rs` have a host cut off, paused and without power, forks during an erasure, and dead shards.

## Quotas and retention

A tenant's quota is enforced as a namespace's quota on each node. An even split would give a tenant on one of a thousand hosts a thousandth of what it was sold.
So nodes report their demand to the first shard's owner, and take shares in proportion.

At first an idle node shrank as soon as others wanted more, and a tenant ended with 2.5 of its 4 MiB. Now a node evicts for others only once the total is over the quota.

In the simulator, four hosts have 8 MiB of memory and 16 MiB of disk each. One tenant has 1,000 idle blocks, and another writes 96 MiB in 40 s.
The first then finds none of them without quotas, and all with quotas of 4 and 8 MiB on the second.
On three real nodes of 16 MiB, beside a flood of 192 MiB, a tenant found 100% of its blocks with a quota of 9 MiB on the flood, and 50% without.

Retention is a lifetime that the collector derives from the rules, so it covers records that exist already and changes none.

## Byte-hours

| option | outcome |
|---|---|
| A counter on each node | It bills too little after every restart, and the hours of a host that leaves go with it |
| A field of the rules | Every node watches those. A thousand tenants on a thousand nodes would be some 50 MB for each write |
| Each node writes to etcd | Nodes times tenants |
| Nodes report each minute to the first shard's owner, which adds to one record for each tenant every five | Built. It is two requests for each hundred tenants, and none in a cluster without any |

A report or a write whose outcome is unknown is dropped, since billing too little is the smaller harm. A read comes first, so an outage of etcd loses nothing.
In the simulator, 150 tenants are counted for 11.7 to 12.1 of 12 minutes through an outage of 400 s. Killing all nodes then loses less than five.

## Encryption

Each record is encrypted with AES-256-GCM from `ring`, under a key of its own. Its salt and tags are in its label, so lengths and the file's layout stay, and plain records still open.
Encrypting pages would hide headers too, but needs a new layout, and an importer for what is stored. An empty file with the key's fingerprint refuses a wrong key before anything is opened.

## What encryption costs

Three alternating pairs of the example `cache_files DIR 268435456 700000`, in a development build on a busy machine. Writes fell from 819 to 1,311 MB/s to 666 to 812, and one reader from 1,182 to 1,377 to 927 to 1,077. That is 0.21 to 0.29 processor seconds more a GB.
