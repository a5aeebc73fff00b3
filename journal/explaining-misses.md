# Explaining a miss

`explain` knew only of blocks that the directory still listed. A session that had expired, been evicted, been freed or never existed got the same answer.
A resolve that was shed was even told as evicted. An adapter's namespace ends in a digest, so nobody could see why two engines shared nothing, and the page named models by a hash.

## Ends

| option | outcome |
|---|---|
| Tombstones in the shards | They outlast restarts, but are replicated, stored and handed over for every session that ends |
| The node that ends a record notes that in its history, and `explain` asks all nodes about a session that does not exist | Built. It is one entry in a bounded queue for each end, and nothing for a turn |

Frees have their own queue, or they would push out the rarer expiries.
With 2,048 places it failed `the_heap_follows_the_chunks_…`, which lets 300 frees size the tables and then allows next to no growth. It now has 256, so a free is forgotten sooner than other events.
By keys it tells only that some chain of a namespace has ended. Tracing one request would need a note for every search, since nearly each ends at a key that nobody has stored.

## Names and settings

Putting the model's name into the namespace would lose every stored cache, and keep equal weights under two names apart. Recording descriptions in etcd would be a write for each step of training.
So the adapter's watching thread tells its node every 15 s, and nodes keep that in memory. A turn pays one assignment, which tells that thread the namespace in use.

A loader's settings may hold a path or a credential. So any value that is not one word of at most 24 characters is sent as a digest, which still shows that it differs.
