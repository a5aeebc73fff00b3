"""vLLM tells no connector when it changes its weights. Neither engine may meet the other weights' blocks."""

from contextlib import ExitStack

import pytest
from harness.lmcache_server import Lmcache, adapter
from harness.models import TINY, TINY_RETRAINED
from harness.process import running, until
from harness.vllm_server import Vllm, connector
from support import cluster_of, prompt
from test_lmcache import stored_bytes


@pytest.mark.parametrize("has_lmcache", [False, True])
def test_an_engine_whose_weights_are_reloaded_shares_nothing_after_a_plain_reset(has_lmcache):
    with cluster_of(1) as cluster, ExitStack() as stack:
        flags = connector()
        if has_lmcache:
            (server,) = stack.enter_context(running(Lmcache(adapter(cluster.socket(0)))))
            flags = server.vllm_flags
        updated, other = stack.enter_context(running(*(Vllm(TINY, cluster.socket(0), flags) for _ in "ab")))
        before, after = prompt("before"), prompt("after")
        old = updated.generate(before)
        updated.forget()
        until(lambda: not has_lmcache or stored_bytes(server) >= 512 * 4096)
        assert other.generate(before).cached_tokens

        reload = {"method": "reload_weights", "kwargs": {"weights_path": str(TINY_RETRAINED)}}
        updated.open("/collective_rpc", reload).close()
        until(lambda: updated.call("/reset_prefix_cache", {})["success"])
        new = updated.generate(before)
        updated.generate(after)
        updated.forget()

        assert (new.cached_tokens, new.tokens != old.tokens) == (0, True)
        assert other.generate(after).cached_tokens == 0


def test_what_lmcache_stores_between_a_reload_and_the_reset_is_not_loaded_afterwards():
    with (
        cluster_of(1) as cluster,
        running(Lmcache(adapter(cluster.socket(0)))) as (server,),
        running(Vllm(TINY, flags=server.vllm_flags)) as (engine,),
    ):
        tokens = prompt("between")
        engine.generate(tokens[:230])  # vLLM keeps these pages of the old weights until the reset.
        reload = {"method": "reload_weights", "kwargs": {"weights_path": str(TINY_RETRAINED)}}
        engine.open("/collective_rpc", reload).close()
        engine.generate(tokens)
        until(lambda: stored_bytes(server) >= 512 * 4096)

        engine.forget()

        assert engine.generate(tokens).cached_tokens == 0


def test_an_engine_with_code_of_its_owners_shares_nothing_without_a_label():
    extension, tokens = ["--worker-extension-cls", "meddling.Meddler"], prompt("disturbed")
    with cluster_of(1) as cluster:
        engines = (Vllm(TINY, cluster.socket(0), [*it, *connector()]) for it in (extension, []))
        with running(*engines) as (changed, untouched):
            changed.open("/collective_rpc", {"method": "write_during_steps"}).close()
            wrong = changed.generate(tokens)
            changed.forget()
            right, answer = untouched.generate(tokens, cache_salt="cold"), untouched.generate(tokens)

            assert (answer.cached_tokens, answer.tokens) == (0, right.tokens)
            assert wrong.tokens != right.tokens
            assert "it has the class meddling.Meddler" in changed.log
            assert changed.metric("tensorkeel_sharing") == 0
