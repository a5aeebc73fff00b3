# A dead home's chains stayed in the directory

**How it showed.** A host had put conversations after a shared prompt, and died. Long after their own blocks had left the drives, their chains were still listed. Each crash added more.

**Found by.** The independent audit of disks, drains and memory.

**Cause.** The owner asked the drives about all of an orphan's chunks. The inherited prompt was in use, and so always there.

**Fix.** It asks only about the orphan's own chunks, as a living home does. The same goes for forks. A fork that has nothing of its own is still judged by what it inherited.

**Test.** `a_prompt_on_disk_does_not_keep_a_dead_host_s_chains_and_forks_listed` in `cluster/disks/by_keys.rs`.

**Cost.** Such a fork opens empty after `forget_lost_after`, where it used to keep its parent's blocks.
