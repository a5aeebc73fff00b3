"""Another connector beside ours, under `MultiConnector`."""

import json

import pytest
from harness.models import TINY
from harness.process import running
from harness.vllm_server import Vllm, connector
from support import cluster_of, prompt

STRANGER = json.loads(connector("Stranger", "other_connectors")[1])
OURS = json.loads(connector()[1])


@pytest.fixture(scope="module", params=[[STRANGER, OURS], [OURS, STRANGER]], ids=["second", "first"])
def engines(request):
    with cluster_of(2) as cluster:
        beside = Vllm(TINY, cluster.socket(0), connector("MultiConnector", connectors=request.param))
        with running(beside, Vllm(TINY, cluster.socket(1), connector())) as both:
            yield both


def test_what_another_connector_has_loaded_is_not_saved_nor_what_follows_it(engines):
    beside, bystander = engines
    tokens = prompt("foreign")
    longer = tokens + prompt("more", 200)
    right = bystander.generate(longer, cache_salt="cold")

    beside.generate(tokens, kv_transfer_params={"stranger_tokens": 320})
    spoilt = beside.generate(longer)
    beside.forget()
    answer = bystander.generate(longer)

    assert spoilt.cached_tokens == 640
    assert spoilt.tokens != right.tokens
    assert (answer.cached_tokens, answer.tokens) == (0, right.tokens)


def test_what_the_engine_computes_or_we_load_is_saved(engines):
    beside, bystander = engines
    beside.generate(prompt("earlier"), kv_transfer_params={"stranger_tokens": 320})
    bystander.generate(tokens := prompt("own"))
    bystander.forget()
    beside.forget()

    assert beside.generate(longer := tokens + prompt("more", 200)).cached_tokens == 640
    beside.forget()
    assert bystander.generate(longer).cached_tokens == 832


def test_a_prefill_that_both_would_hand_over_is_left_to_the_other(engines):
    body = {"model": "model", "prompt": prompt("prefill"), "max_tokens": 1}

    answer = engines[0].call("/v1/completions", body | {"kv_transfer_params": {"do_remote_decode": True}})

    told = answer["kv_transfer_params"]
    assert (told["do_remote_prefill"], told["remote_engine_id"]) == (True, "greeted")
    assert "tensorkeel_namespace" not in told
