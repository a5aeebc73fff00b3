# Loaders took an alias's former version

**How it showed.** On a cut-off host, a checkout of an alias gave the version that the alias had left.

**Found by.** An independent tester (a model).

**Cause.** Without etcd, a node answered from its own memory alone, and the loaders only warned.

**Fix.** The panel of witnesses reads a model's record before a move is acknowledged. A node recalls an alias only if most of the panel answer, and none knows of a move. Each tries etcd first.

**Test.** `an_alias_is_recalled_while_etcd_is_down_unless_it_may_have_moved`.

**Cost.** A host that reaches neither etcd nor most of the panel opens versions only by their own names.

**Wrong guesses.** Refusing every stale alias. `latest` is the default, so no such engine could restart while etcd was down.

**Later fixes:** [the move that nobody had witnessed](alias-move-is-acknowledged-unwitnessed.md), and [hosts that join](new-hosts-confirm-a-former-alias.md), also during a cut.
