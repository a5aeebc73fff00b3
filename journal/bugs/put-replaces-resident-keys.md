# A put replaced keys that its host had in memory

**How it showed.** After `put(b, c)`, `put(a, b, c)` on the same host gave b and c new versions.

**Found by.** The independent audit of the client.

**Cause.** A put looked only whether the first key of each piece was resident.

**Fix.** A piece ends at the next resident key. It is cut anew if the recovery of a rival's chain has brought any of its later keys.

**Test.** `a_put_leaves_alone_the_resident_keys_in_its_middle` in `cluster/versions.rs`.

**Cost.** A look into the index for each block that is put, and a commit for each stretch between resident keys.
