"""SGLang stores nothing of a tenant's that an erasure would not reach."""

from types import SimpleNamespace

import pytest
from harness.models import TINY
from harness.process import running
from harness.sglang_server import Sglang
from support import cluster_of, prompt
from tensorkeel.engines import sglang_tenants
from test_sglang import stored_keys
from test_sglang_identity import ADMIN_KEY, send_when_idle


def test_under_write_back_a_tenants_pages_are_stored_at_once_and_not_when_they_are_evicted():
    flags = ["--hicache-write-policy", "write_back", "--admin-api-key", ADMIN_KEY]
    flags += ["--max-total-tokens", 2048, "--hicache-ratio", 1.2]
    with cluster_of(1) as cluster, running(Sglang(TINY, cluster.socket(0), flags=flags)) as (engine,):
        own, plain = (cluster.connect(0).cache(engine.namespace, tenant=it) for it in ("acme", None))
        site, secret = SimpleNamespace(cache=plain, parts=2), prompt("secret")
        engine.generate(secret, 1, cache_salt="tenant:acme")
        keys = stored_keys(site, secret, "tenant:acme", own)
        own.drop(timeout=60)

        for other in range(8):
            engine.generate(prompt(f"other {other}"), 1)
        send_when_idle(engine, "POST", "/flush_cache")

        assert own.prefix_len(keys, timeout=60) == 0
        assert stored_keys(site, prompt("other 0"))


def test_in_buffer_mode_a_tenants_pages_are_its_own_and_others_are_still_stored():
    flags = ["--hicache-host-memory-mode", "buffer_only"]
    with cluster_of(1) as cluster, running(Sglang(TINY, cluster.socket(0), flags=flags)) as (engine,):
        own, plain = (cluster.connect(0).cache(engine.namespace, tenant=it) for it in ("acme", None))
        site, secret, later = SimpleNamespace(cache=plain, parts=2), prompt("secret"), prompt("later")

        cold, _ = engine.generate(secret, cache_salt="tenant:acme")
        engine.generate(later, 1)

        assert stored_keys(site, later)
        assert plain.prefix_len(stored_keys(site, secret, "tenant:acme", own), timeout=60) == 0
        send_when_idle(engine, "POST", "/flush_cache")
        assert engine.generate(secret, cache_salt="tenant:acme") == (cold, 640)


@pytest.mark.parametrize("has_tenants", [False, True])
@pytest.mark.parametrize("has_node", [False, True])
def test_a_write_that_may_be_a_tenants_is_left_out(monkeypatch, has_tenants, has_node):
    monkeypatch.setattr(sglang_tenants, "_has_tenants", False)
    sglang_tenants._after_request(
        None, SimpleNamespace(_user_cache_salt="tenant:acme" if has_tenants else "acme")
    )
    tree = SimpleNamespace(prefetch_anchor_info=lambda node: (None, "sglang-mm-picture"))
    operation = SimpleNamespace()

    def back_up(*_):
        sglang_tenants._after_operation(None, operation)

    if has_node:
        sglang_tenants._around_node(back_up, SimpleNamespace(tree_core=tree, is_write_back=False), 1)
    else:
        back_up()

    used = sglang_tenants._around_write(lambda *_: sglang_tenants.own("model"), None, operation)
    assert used == (None if has_tenants else "model")
