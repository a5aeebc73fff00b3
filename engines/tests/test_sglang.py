"""SGLang engines on different hosts, with and without the zero-copy calls."""

from types import SimpleNamespace

import pytest
from harness.models import TINY, TINY_RETRAINED
from harness.process import running, until
from harness.sglang_server import PAGE_TOKENS, Sglang
from recording import calls, chain
from sglang.srt.mem_cache.utils import get_storage_hash_str, storage_namespace_seed
from support import altered, cluster_of, prompt


@pytest.fixture(scope="module", params=[True, False], ids=["zero copy", "flat pages"])
def site(request):
    with cluster_of(3) as cluster:
        places = [(TINY, 0), (TINY, 1), (TINY_RETRAINED, 1)]
        engines = [
            Sglang(model, cluster.socket(host), request.param, module="recording", label="tests")
            for model, host in places
        ]
        with running(*engines) as (first, second, retrained):
            # A page's eight stretches in the host pool make two blocks.
            parts = 2 if request.param else 1
            cache = cluster.connect(2).cache(first.namespace)
            yield SimpleNamespace(
                cluster=cluster, cache=cache, parts=parts, first=first, second=second, retrained=retrained
            )


def compute_and_store(site, tokens):
    """The first engine's tokens, once its pages are in the layer, and their keys."""
    cold, cached = site.first.generate(tokens)
    assert cached == 0
    return cold, stored_keys(site, tokens)


def stored_keys(site, tokens, salt=None, cache=None):
    whole = tokens[: len(tokens) // PAGE_TOKENS * PAGE_TOKENS]
    hashes = get_storage_hash_str(whole, storage_namespace_seed(None, salt), PAGE_TOKENS)
    keys = [f"{page}/{part}".encode() for page in hashes for part in range(site.parts)]
    until(lambda: (cache or site.cache).prefix_len(keys) == len(keys))
    return keys


def test_a_second_engine_gives_the_same_tokens_from_the_cache(site):
    tokens = prompt("shared")
    cold, _ = compute_and_store(site, tokens)

    assert site.second.generate(tokens) == (cold, 640)


def test_a_conversation_is_put_as_one_chain_and_counted_from_its_first_key_but_loaded_without_it(site):
    tokens = prompt("chain", 1290)
    # Each turn is a node of SGLang's tree, on both engines.
    for length in (330, 650):
        site.first.generate(tokens[:length], 1)
        stored_keys(site, tokens[:length])
        assert site.second.generate(tokens[:length], 1)[1] == length - 10
    cold, _ = site.first.generate(tokens)
    keys = stored_keys(site, tokens)

    assert site.second.generate(tokens) == (cold, 1280)

    # SGLang names earlier pages only to the zero-copy calls.
    if site.parts > 1:
        until(lambda: any(put.keys[-1] == keys[-1] for put in calls(site.first, "put")))
        assert chain(calls(site.first, "put"), keys[0]) == keys
        counted, loaded = (
            [call.keys[0] for call in calls(site.second, method) if keys[-1] in call.keys]
            for method in ("prefix_len", "resolve")
        )
        assert (set(counted), loaded[0]) == ({keys[0]}, keys[20 * site.parts])


def test_a_session_has_its_turns_and_moves_with_them_and_is_freed(site):
    tokens = prompt("session", 1290)
    for length, engine, home, cached in [(650, site.first, "host-0", 0), (1290, site.second, "host-1", 640)]:
        cold, hit = engine.generate(tokens[:length], session_id="agent")
        keys = stored_keys(site, tokens[:length])
        assert (hit, site.cache.home("agent")) == (cached, home)
        assert [block.key for block in site.cache.read("agent")] == keys

    assert site.first.generate(tokens, session_id="agent") == (cold, 1280)
    site.cache.free("agent")
    until(lambda: site.cache.prefix_len(keys) == 0)

    site.first.open("/flush_cache?timeout=60", {}).close()
    site.first.generate(tokens[:650])
    stored_keys(site, tokens[:650])
    assert "agent" not in [it["name"] for it in site.cache.sessions()]


def test_a_sub_agent_under_its_parents_id_costs_neither_a_hit(site):
    prompts = [prompt("parent"), prompt("sub-agent"), prompt("parent")[:400] + prompt("sibling", 250)]
    cold = [site.first.generate(tokens, session_id="family")[0] for tokens in prompts]
    for tokens in prompts:
        stored_keys(site, tokens)

    assert [site.second.generate(tokens, session_id="family") for tokens in prompts] == [
        (it, 640) for it in cold
    ]


def test_pages_are_found_behind_earlier_ones_that_the_layer_has_lost(site):
    tokens = prompt("lost", 1290)
    for length in (330, 650):
        site.second.generate(tokens[:length], 1)
        stored_keys(site, tokens[:length])
    cold, _ = site.first.generate(tokens)
    keys = stored_keys(site, tokens)
    # Nothing is still on its way when the blocks are dropped.
    until(lambda: any(put.keys[-1] == keys[-1] for put in calls(site.first, "put")))
    buffers = [bytes(block.data) for block in site.cache.resolve(keys)]
    site.cache.drop()
    site.cache.put(keys[20 * site.parts :], buffers[20 * site.parts :])
    assert site.cache.prefix_len(keys) == 0

    assert site.second.generate(tokens) == (cold, 1280)


def test_different_salts_share_nothing(site):
    tokens = prompt("salted")
    site.first.generate(tokens, cache_salt="one tenant")
    stored_keys(site, tokens, "one tenant")

    assert site.second.generate(tokens, cache_salt="another tenant")[1] == 0
    assert site.second.generate(tokens)[1] == 0
    assert site.second.generate(tokens, cache_salt="one tenant")[1] == 640


def test_the_salt_names_the_tenant_and_a_malformed_one_stores_nothing(site):
    tokens, salt = prompt("tenant"), "tenant:acme:secret"
    own, puts = (
        site.cluster.connect(2).cache(site.first.namespace, tenant="acme"),
        len(calls(site.first, "put")),
    )
    site.first.generate(tokens, cache_salt="tenant:acme inc")
    # The second turn's pages are a node further down the tree.
    for length in (330, len(tokens)):
        cold, _ = site.first.generate(tokens[:length], 1, cache_salt=salt)
        keys = stored_keys(site, tokens[:length], salt, own)
        assert site.second.generate(tokens[:length], 1, cache_salt=salt) == (cold, length - 10)

    assert site.cache.prefix_len(keys) == site.cache.prefix_len(keys[10 * site.parts :]) == 0
    page = get_storage_hash_str(tokens[:PAGE_TOKENS], storage_namespace_seed(None, "tenant:acme inc"))
    assert not any(f"{page}/0".encode() in put.keys for put in calls(site.first, "put")[puts:])


def test_two_versions_share_no_block_and_control_only_the_namespace_sees_to_that(site):
    apart, smuggled = prompt("apart"), prompt("smuggled")
    cold, _ = compute_and_store(site, apart)
    other, cached = site.retrained.generate(apart)
    assert cached == 0
    assert other != cold

    _, keys = compute_and_store(site, smuggled)
    buffers = [block.data for block in site.cache.resolve(keys)]
    site.cluster.connect(2).cache(site.retrained.namespace).put(keys, buffers)
    assert site.retrained.generate(smuggled)[1] == 640


def test_control_altered_blocks_give_other_tokens(site):
    tokens = prompt("altered")
    cold, keys = compute_and_store(site, tokens)
    # The first version of a key wins, so the altered ones need a cluster that has forgotten it.
    wrong = altered(site.cache.resolve(keys))
    restart_all(site)
    site.cache.put(*wrong)

    generated, cached = site.second.generate(tokens)

    assert cached == 640
    assert generated != cold


def test_it_serves_while_its_node_is_dead_and_then_uses_it_again(site):
    tokens = prompt("dead")
    cold, _ = compute_and_store(site, tokens)
    site.cluster.kill(1)

    assert site.second.generate(tokens) == (cold, 0)

    restart_all(site)
    tokens = prompt("back")
    cold, _ = compute_and_store(site, tokens)
    assert site.second.generate(tokens) == (cold, 640)


def restart_all(site):
    """Empties the cluster, and waits until both engines are seen to use it again."""
    # Host 1 may be dead already, and shards wait for as long as two of their members are gone.
    for host in (1, 0, 2):
        site.cluster.restart(host)
        site.cluster.wait_ready()
    for host, engine in enumerate((site.first, site.second)):
        client = site.cluster.connect(host)
        until(lambda: engine.generate(prompt(None, 70), 1) and client.status()["blocks"])  # noqa: B023
