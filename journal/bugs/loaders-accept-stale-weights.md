# Loaders take an alias's former version

**How it shows.** On a cut-off host, a checkout of an alias gives the version that the alias has left.

**Found by.** An independent tester (a model).

**Cause.** The answer is marked `stale`, and the loaders only warn.

**Fix.** None. A checkout was made to refuse a stale alias, and that was undone.

**Test.** `known_issues/loaders-accept-stale-weights.py` is expected to fail.

**Wrong guesses.** That refusing costs little. `latest` is the default, so no such engine could restart while etcd was down, although its node had the weights and the alias had not moved. The manual promises that it can.
A fix must tell a host that is cut off from an etcd that is down for all, for example by asking other nodes.
