# An erasure did not name a node whose drive could not be written

**How it showed.** The command succeeded and named nobody, although a failed drive kept the tenant's blocks.

**Found by** an independent tester (a model).

**Cause.** A node answered once it had removed the fragments from its index. The drives were erased later, and nobody heard of a failure.

**Fix.** It erases before it answers, for up to 6 s. It is named if that fails or hangs, if a drive has not been opened, or if a former directory could not be cleared. A drive that is only slow goes on in the background.

**Test.** The story `tenants::an_erasure_names_a_host_whose_drive_cannot_be_written`.

**Cost.** An erasure takes up to 6 s longer. It may name a node whose faulty drive has nothing of that tenant.

**Wrong guesses.** None.
