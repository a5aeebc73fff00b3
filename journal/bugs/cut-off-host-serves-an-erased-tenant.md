# A host that was cut off served an erased tenant's blocks to its engines (narrowed)

**How it showed.** An erasure names the hosts that it cannot reach. Those mark their hits `stale`, but no adapter looked at that.

**Fix.** The adapters miss a tenant's stale blocks (`engines.tenants.may_be_erased`). The client still gives them, marked, since its callers are promised that.

**Cost.** A tenant's turn that has fallen back computes its whole prompt again, and so does one whose list a lost shard has recovered.

**What stays.** Hosts that are cut off together [mark nothing](../../docs/known-issues.md#security-and-erasure).

**Test.** `test_a_host_that_is_cut_off_gives_its_engines_no_tenants_blocks` covers what vLLM and transformers share. The same check in SGLang's and LMCache's adapters has run only on blocks that are not stale.
