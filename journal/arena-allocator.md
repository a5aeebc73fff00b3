# The arena's allocator and the index

**The problem.** One arena holds blocks from 1 byte to 64 MiB, and its size is a promise: a trace that fills 85% of a host with
equal blocks must fit. Harbor has 150,000 blocks and more on each of 400 nodes, so bookkeeping counts too: about 90 bytes a block.

**Chosen: best-fit extents with coalescing**, in two B-trees that record only the holes. A reservation takes one hole if any is large
enough, and otherwise one for each block. Equal blocks therefore always fill the arena to its last byte, whatever came before, which a
property test checks for every power of two from 64 B to 64 MiB. Blocks of whole pages are cut from the bottom of a hole and other
sizes from the top, so pages stay aligned without padding.

Rejected by reasoning, and not built:

- *Slabs by size class* strand memory in one class when the mix changes, and have no natural place for 64 MiB. They were [built later, and lost](slabs-or-extents.md).
- *Buddies* round a block of 2,000,000 bytes up by 5%, and one of 2.1 MiB by 90%.
- *A bitmap* of 64-byte granules takes 590 MB for 300 GB, and its searches are not bounded.

**Measured** with `cargo run --release --example costs`: 200,000 live blocks with 32-byte keys, the arena 90% full, random runs
replaced. Four runs on a busy machine. The times include building keys and the run's id, but not hashing the payload.

| runs of | reserve, seal and free one run | index, a block | heap, a block |
|---|---|---|---|
| 16 blocks of 64 B | 1.3-1.6 µs | 66 B | 8 B |
| 1 block of 4 KiB | 1.6-2.0 µs | 96 B | 120 B |

That is 74 bytes a block in Harbor's shape. At 100,000 runs a second it is a fifth of a core for the whole cluster, so one mutex
guards everything and nothing cleverer was tried.

**The index** uses the same allocator, lowest address first, so its unused part stays sparse. Keys are unknown when memory is
reserved, so a reservation is refused unless the index could take its blocks with the longest keys. That keeps exhaustion where the
caller can evict and retry. Sealing can still fail, if reservations race for the last bytes or those are fragmented.

**A wrong guess.** Bounds checks seemed enough for an engine's reads. A test that tries every wrong offset found one at which the
middle of an entry parsed as a header: safe, but a block that does not exist. Manifests now start with a magic number.

**Known limit.** Nothing is moved while an engine holds its address, and [other blocks only when room is short](closing-holes.md). With very mixed sizes a large block can be refused while
enough bytes are free in small holes. Eviction has to go on until the reservation succeeds, not until enough bytes are free.
What that did to the memory policy is in [overload.md](overload.md#room-that-was-counted-and-not-there).
