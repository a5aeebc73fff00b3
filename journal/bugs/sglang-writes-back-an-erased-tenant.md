# SGLang stored an erased tenant's pages when it evicted them

**How it showed.** Under `write_back`, other people's requests pushed a tenant's pages into the cluster after its erasure.

**Found by.** An independent tester (a model).

**Cause.** That policy stores a page at its eviction, however old it is.

**Fix.** A tenant's pages are backed up when their request adds them to the tree. Their writes at an eviction are left out.

**Test.** `test_sglang_tenants.py`.

**Cost.** Under `write_back`, the scheduler waits for the copy of a tenant's new pages to the host.
