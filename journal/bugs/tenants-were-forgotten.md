# Tenants were forgotten wherever a namespace was named

A tenant is a prefix of the namespace. A tenant's `put` with `freed_with=("m", S)` took `m` as it was, and so belonged to the session without a tenant.
Every other place that takes or compares a namespace was then read.

| place | what was wrong | now |
|---|---|---|
| `freed_with` | The blocks were missed, or outlived the tenant's free | The client adds its tenant. The node refuses another's |
| A drop | It left all tenants' blocks of a retired model | It goes by `Namespace::covers` |
| A drop of a tenant's root, as in an erasure | It looked for heirs and asked about chains in the root itself, which has none. The erasure's own loop hid that | Heirs carry their namespace |
| `leave` | Tenants' blocks of old weights stayed, while another model's were evicted | It covers them, and their use counts as the namespace's |
| `sessions free S -n m` | It succeeded, although only a tenant had `S` | It asks for `--tenant` |
| A salt such as `tenant:acme inc` | It meant no tenant, so no erasure or quota reached its blocks | The request neither loads nor stores |
| `/metrics` | Anybody could read the tenants' names | Without a token they are added up |
| Those sums | With over 256 tenants one fell whenever a tenant's count was dropped, which Prometheus takes for a restart. 300 hits showed as 256 | A dropped count stays in its sum |
| A lost shard | See below | |

The adapters' own puts for a session were right: `Context` names its full namespace, and a tenant's tokens are not stored. Both have tests now.

## An erased tenant came back

A backup is cut off, and its owner has no etcd, so it is not replaced. The erasure commits on the other two, and succeeds. Then those two die, and the backup's lists are [recovered](../recovered-lists.md).
In the simulator all 100 erased blocks were served again. The first attempt at that scene found nothing, because an owner with etcd replaces the backup while the erasure waits for it.

| option | outcome |
|---|---|
| The erasure waits until silent backups are replaced | It would then depend on every owner's link to etcd |
| Free such lists after the recovery | Until then they are served, and a turn may adopt them for good |
| Commit each erasure's number in every shard, and compare it | It is exact, and needs a new command and a stored field |
| Recover nothing of a tenant that has ever been erased | Built. After two deaths in one group, such a tenant also misses what it has written since |

The recovering node always knows of the erasure. That began before the deaths were recorded, and one watch brings both in order.

## Left as it was

- **KV events.** No salted request is announced. Routers need its tokens and its salt, so both would have to be stored, and the salt may be a secret.
- **A namespace's quota.** A block counts against one quota, which is its tenant's.
- **`cache.sessions()`** lists no other tenant's, since callers pass its names to the same cache.
