# A fork missed blocks without a fault

**How it showed.** Once, in profile `spill` with seed 15027 on a loaded machine. A session was appended to, moved, forked and freed within a third of a second, and the fork moved on. 2.5 s later it missed 7 of 26 blocks.
The forking host had logged that some chunks were not written to disk.

**Found by.** The outside check of the promises, and the independent checker who ran it.

**Cause.** Unknown. Eight targeted tries did not repeat it. By reading, a host that writes a fork's chunks itself let go of their bytes just before its writer took them, which frees them if the fork has left.

**Fix.** It keeps them until then. Nothing shows that this was the cause, so the bug stays among the suspected ones.

**Test.** None, since it could not be repeated.

**Cost.** None.
