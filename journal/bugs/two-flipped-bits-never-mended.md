# Damage in both copies of one shard was never mended

**Seen:** one bit flipped in the first chunk of one copy, and one in the last chunk of the other. Both files stayed damaged, and losing either holder lost the version.

**Found by.** The independent audit of saved weights.

**Cause:** blobs were fetched only whole, and a source hangs up at damage.

**Fix:** if no source has it whole, `salvage` puts the blob together chunk by chunk from all files, even those with a damaged list of hashes. Two readings of one chunk are mixed if they differ in
at most eight bytes or pages. The result is kept only if it has the blob's hash.

**Tests:** `rot_in_different_places_of_both_copies_of_one_shard_is_mended`.

**Cost:** protocol: one more order, `ReadUnverified`. A shard that cannot be mended is read once more at each try.
