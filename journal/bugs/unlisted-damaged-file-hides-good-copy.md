# A damaged file hid an intact one beside it

**Seen:** a bit flipped in a file that a restore had left without a record. With the other holder gone, the version could be neither loaded nor repaired, although its listed file was whole.

**Found by.** The independent audit of saved weights.

**Cause:** reads always took the first file of a blob whose list of hashes was sound, and files without a record are never mended.

**Fix:** a chunk that fails is read from the blob's other files on the disk.

**Tests:** `a_damaged_file_does_not_hide_an_intact_one_beside_it`.

**Cost:** none.
