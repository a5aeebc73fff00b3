# A member whose record could not be read was taken for dead

**How it showed.** A node started while the others' records had a field that it did not know. It began their live shards anew, and every session was lost.

**Found by.** An independent tester (a model).

**Cause.** The watch logged such a record and left it out. A node that a shard names, and that is not listed, counts as forgotten.

**Fix.** The watch delivers all of a listing or none. A node that cannot read its first listing stops. One that runs keeps what it knew, as when etcd is away, since its exit would lose its memory. Keys of unknown kinds count too, and an unreadable upload has holders look at all.

**Test.** `a_member_whose_record_cannot_be_read_is_not_taken_for_dead`.

**Cost.** One damaged record keeps nodes from starting, and from hearing of changes, until it is mended. A node that stops for it has already recorded its new life.
