# A holder served rotten weights from memory although its file was sound

**How it showed.** With a bit flipped in one holder's memory and the other holder dead, loads failed with `Unavailable`. No wrong byte was accepted.

**Found by.** An independent check of the promises.

**Cause.** A holder prefers its memory to its file, and sent the same wrong chunk whenever it was asked again.

**Fix.** It hashes the first chunk that is asked for of each shard, and sends from the file if that has rotted. A receiver asks first for the chunk that was wrong.

**Test.** `the_last_holder_serves_its_file_if_its_memory_has_rotted`.

**Cost.** One hash of 256 KiB for each shard in a request. The rot itself is still mended only by the scrubber.
