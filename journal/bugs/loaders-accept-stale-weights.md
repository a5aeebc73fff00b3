# Loaders took an alias's former version

**How it showed.** On a cut-off host, a checkout of an alias gave the version that the alias had left.

**Found by.** Not recorded. It was a known issue, with a script.

**Cause.** The answer was marked `stale`, and the loaders only warned.

**Fix.** A checkout refuses a stale answer unless it asked for that version by its own name.

**Test.** `test_an_isolated_host_checks_out_a_version_but_no_alias`.

**Cost.** Without etcd, an engine starts only from a checkout or a version's own name, not from `latest`.
