# Tenants

Tenants of one model shared a namespace, so nothing could be counted, limited or erased for one of them.

## A tenant is a prefix of the namespace

The other option was a field in every record, label and message. Two tenants' equal blocks would then be one chunk, which an erasure cannot remove and a quota cannot attribute.
A namespace enters versions, keys and labels already, so the prefix changes none of them. It costs one copy of a common prompt for each tenant. Only this option was built.

Requests name the tenant in `cache_salt`, because any other field would leave tenants sharing the engine's own cache. Taking every salt as a name would show secrets in listings.
SGLang gives its storage backend only hashes, so it has no tenants.

## An erasure closes the tenant

A namespace's drop frees what it has listed. A fork outruns that, and a dead shard leaves its blocks served and on the drives.
A generation in the namespace would make an erasure one write to etcd, but clients compute versions, and would all have to follow it.
So the rules mark the tenant as being erased, nodes refuse its calls and clear their drives, and drops repeat until nothing is listed. A host that was away converges by its rechecks and marks.
The stories in `tenants.rs` have a host cut off, paused and without power, forks during an erasure, and dead shards.
