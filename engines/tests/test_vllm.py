"""vLLM engines on different hosts, with weights from the layer, against one that knows nothing of it."""

import json
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest
from harness.models import TINY, TINY_RETRAINED
from harness.process import running, until
from harness.vllm_server import BLOCK_TOKENS, Vllm, connector
from recording import calls, chain
from support import altered, cluster_of, prompt
from tensorkeel.engines.checkout import checkout

WHOLE = 640
"""The tokens in a prompt's whole blocks."""


@pytest.fixture(scope="module")
def site():
    with cluster_of(3) as cluster:
        client = cluster.connect(2)
        client.publish("tiny", "1", TINY)
        client.publish("tiny", "2", TINY_RETRAINED)

        def engine(host, version, **options):
            folder = checkout(cluster.connect(host), "tiny", version)
            flags = ["--load-format", "tensorkeel", *connector(module="recording")]
            return Vllm(folder, cluster.socket(host), flags, **options)

        # The second has room for 96 blocks, so that a few requests make it preempt.
        engines = Vllm(TINY), engine(0, "1"), engine(1, "1", cache_bytes=12 << 20), engine(1, "2")
        with running(*engines) as (cold, first, second, retrained):
            yield SimpleNamespace(
                client=client,
                socket=cluster.socket(2),
                cold=cold,
                first=first,
                second=second,
                retrained=retrained,
            )


def test_a_second_engine_finds_a_prefix_by_its_keys(site):
    tokens = prompt("keys")
    expected = site.cold.generate(tokens).tokens
    computed = site.first.generate(tokens)
    site.first.forget()

    loaded = site.second.generate(tokens)

    assert (computed.tokens, computed.cached_tokens) == (expected, 0)
    assert (loaded.tokens, loaded.cached_tokens) == (expected, WHOLE)


def test_a_conversation_without_a_name_is_put_as_one_chain_and_resolved_from_its_first_key(site):
    history, earlier = prompt("chain"), {e: len(calls(e, "put")) for e in (site.first, site.second)}
    for engine in earlier:
        history += engine.generate(history, tokens=70).tokens + prompt("a question", 50)
        engine.forget()

    assert site.first.generate(history, tokens=1).cached_tokens == 832

    asked = calls(site.first, "resolve")[-1].keys
    site.first.forget()
    puts = [calls(engine, "put")[count:] for engine, count in earlier.items()]
    assert chain(puts[0] + puts[1], asked[0]) == asked[:26]


@pytest.mark.parametrize("session", [None, "of a tenant"])
def test_the_salt_names_the_tenant(site, session):
    tokens, tenant = prompt(f"tenant {session}"), "named" if session else "keyed"
    site.first.generate(tokens, session, cache_salt=f"tenant:{tenant}:secret")
    site.first.forget()

    assert site.second.generate(tokens, session, cache_salt=f"tenant:{tenant}:secret").cached_tokens == WHOLE
    assert {it["tenant"]: it["memory_bytes"] for it in site.client.tenants()}[tenant] > 0


def test_the_connector_counts_its_loads_and_saves(site):
    tokens = prompt("counted")
    before = (
        site.first.metric("tensorkeel_saved_pages_total"),
        site.second.metric("tensorkeel_loaded_tokens_total"),
    )
    site.first.generate(tokens, tokens=1)
    until(lambda: site.first.metric("tensorkeel_saved_pages_total") >= before[0] + WHOLE // BLOCK_TOKENS)
    site.first.forget()

    site.second.generate(tokens, tokens=1)

    until(lambda: site.second.metric("tensorkeel_loaded_tokens_total") == before[1] + WHOLE)
    assert site.second.metric("tensorkeel_lookup_seconds_total") > 0


def test_the_blocks_of_a_short_request_are_saved_together(site):
    before = len(calls(site.first, "put"))

    site.first.generate(prompt("gathered"), tokens=100)
    site.first.forget()

    assert [len(put.keys) for put in calls(site.first, "put")[before:]] == [23]


def test_siblings_load_their_prefix_once(site):
    prefix, before = prompt("task", WHOLE), site.second.metric("tensorkeel_loaded_tokens_total")
    prompts = [prefix + prompt(f"sample {index}", 20) for index in range(30)]
    site.first.generate([*prefix, 100], tokens=1)
    site.first.forget()

    def answers(engine):
        body = {
            "model": "model",
            "prompt": prompts,
            "max_tokens": 2,
            "temperature": 0,
            "return_token_ids": True,
        }
        return [it["token_ids"] for it in engine.call("/v1/completions", body)["choices"]]

    assert answers(site.second) == answers(site.cold)
    assert site.second.metric("tensorkeel_loaded_tokens_total") - before == WHOLE


def test_explain_names_the_model_and_the_setting_that_keeps_its_engines_apart(site):
    for engine in (site.first, site.retrained):
        engine.generate(prompt("explained"), tokens=1)
    command = [
        os.environ.get("TENSORKEEL_BINARY", "tensorkeel"),
        "--json",
        "explain",
        "misses",
        "--socket",
        site.socket,
    ]

    until(lambda: json.loads(subprocess.check_output(command))["split_models"])

    [split] = json.loads(subprocess.check_output(command))["split_models"]
    assert split["model"] == "model"
    assert [list(it["differences"]) for it in split["others"]] == [["weights"]]


def test_a_salt_that_fails_to_name_its_tenant_stores_nothing(site):
    tokens, puts = prompt("malformed"), len(calls(site.first, "put"))
    for session in (None, "malformed"):
        site.first.generate(tokens, session, cache_salt="tenant:acme inc")
        site.first.forget()

        assert site.first.generate(tokens, session, cache_salt="tenant:acme inc").cached_tokens == 0
        site.first.forget()
    assert len(calls(site.first, "put")) == puts


@pytest.mark.parametrize("session", [None, "salted"])
def test_different_salts_share_nothing(site, session):
    tokens = prompt(f"salted {session}")
    site.first.generate(tokens, session, cache_salt="one tenant")
    site.first.forget()

    assert site.second.generate(tokens, session, cache_salt="one tenant").cached_tokens == WHOLE
    assert site.second.generate(tokens, session, cache_salt="another tenant").cached_tokens == 0
    assert site.second.generate(tokens, session).cached_tokens == 0


def test_a_conversation_follows_its_turns_from_host_to_host(site):
    history, cache = prompt("conversation"), site.client.cache(site.first.namespaces[0])
    computed = 0
    for turn, (engine, host) in enumerate([(site.first, "host-0"), (site.second, "host-1")] * 2):
        answer = engine.generate(history, "conversation", tokens=70)

        assert answer.tokens == site.cold.generate(history, tokens=70).tokens
        assert answer.cached_tokens == computed // BLOCK_TOKENS * BLOCK_TOKENS
        assert cache.home("conversation") == host
        computed = len(history) + len(answer.tokens) - 1
        engine.wait_for_session(site.client, "conversation", computed)
        history += answer.tokens + prompt(f"turn {turn}", 50)


def test_an_edited_history_keeps_only_what_still_matches(site):
    tokens = prompt("edited")
    site.first.generate(tokens, "edited")
    site.first.forget()
    edited = tokens[:330] + prompt("the edit", 100)
    expected = site.cold.generate(edited).tokens

    answer = site.second.generate(edited, "edited")
    site.second.forget()
    again = site.first.generate(edited, "edited")

    assert (answer.tokens, answer.cached_tokens) == (expected, 320)
    assert (again.tokens, again.cached_tokens) == (expected, 416)


def test_a_new_session_starts_from_a_prefix_that_others_have_and_then_owns_it(site):
    tokens = prompt("system prompt")
    site.first.generate(tokens)
    site.first.forget()

    answer = site.second.generate(tokens, "newcomer")

    assert (answer.tokens, answer.cached_tokens) == (site.cold.generate(tokens).tokens, WHOLE)
    site.second.wait_for_session(site.client, "newcomer", WHOLE)


def test_control_altered_blocks_give_other_tokens(site):
    tokens, cache = prompt("altered"), site.client.cache(site.first.namespaces[0])
    site.first.generate(tokens, "altered")
    site.first.forget()
    session = cache.open("altered")
    session.append(*altered(session.resolve()), at=0, truncate=True)

    answer = site.second.generate(tokens, "altered")

    assert answer.cached_tokens == WHOLE
    assert answer.tokens != site.cold.generate(tokens).tokens


@pytest.mark.parametrize("session", [None, "versions"])
def test_two_versions_share_no_block(site, session):
    tokens = prompt(f"versions {session}")
    old = site.first.generate(tokens, session)
    site.first.forget()

    new = site.retrained.generate(tokens, session)

    assert new.cached_tokens == 0
    assert new.tokens != old.tokens
    assert site.second.generate(tokens, session).cached_tokens == WHOLE


def test_control_only_the_namespace_keeps_two_versions_apart(site):
    tokens = prompt("smuggled")
    site.first.generate(tokens, "smuggled")
    site.first.forget()
    blocks = site.client.cache(site.first.namespaces[0]).read("smuggled")
    keys, buffers = [block.key for block in blocks], [block.data for block in blocks]
    site.client.cache(site.retrained.namespaces[0]).put(keys, buffers)

    assert site.retrained.generate(tokens).cached_tokens == WHOLE


def test_a_crowd_that_is_preempted_gets_the_right_tokens_and_saves_the_right_blocks(site):
    prompts = [prompt(f"crowd {index}", 200) for index in range(24)]
    sessions = [f"crowd {index}" if index % 2 else None for index in range(24)]

    def crowd(engine, prompts, tokens):
        with ThreadPoolExecutor(len(prompts)) as pool:
            return list(pool.map(lambda *request: engine.generate(*request, tokens), prompts, sessions))

    expected = [answer.tokens for answer in crowd(site.cold, prompts, 140)]
    crowd(site.first, prompts[:12], 1)
    site.first.forget()

    assert [answer.tokens for answer in crowd(site.second, prompts, 130)] == [e[:130] for e in expected]
    assert site.second.metric("num_preemptions_total") > 0
    site.second.forget()

    later = crowd(site.first, [p + e[:130] for p, e in zip(prompts, expected, strict=True)], 10)
    assert [(answer.tokens, answer.cached_tokens) for answer in later] == [(e[130:], 320) for e in expected]


def test_an_engine_whose_weights_are_the_same_after_a_full_reset_keeps_its_namespace(site):
    tokens = prompt("reset")
    site.retrained.generate(tokens)
    site.retrained.forget()
    assert site.retrained.generate(tokens).cached_tokens == WHOLE
    site.retrained.forget()

    site.retrained.call("/reset_prefix_cache?reset_external=true", {})

    assert site.retrained.generate(tokens).cached_tokens == WHOLE
