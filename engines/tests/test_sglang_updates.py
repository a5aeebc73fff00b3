"""SGLang's shared cache follows its weights."""

import base64
import pickle
import re
from types import SimpleNamespace
from urllib.error import HTTPError

import pytest
import torch
from harness.models import TINY, TINY_RETRAINED
from harness.process import running
from harness.sglang_server import Sglang
from safetensors.torch import load_file, save
from support import cluster_of, prompt
from tensorkeel.engines.checkout import checkout
from test_sglang_identity import ADMIN_KEY, send, send_when_idle

WHOLE = 640
UNUSED = "model.layers.0.self_attn.rotary_emb.inv_freq"


@pytest.fixture(scope="module")
def site():
    with cluster_of(2) as cluster:
        client = cluster.connect(0)
        # As many releases do, the first has a tensor that the engine never uses.
        released = {file.name: file.read_bytes() for file in TINY.iterdir()}
        released["model.safetensors"] = save(load_file(TINY / "model.safetensors") | {UNUSED: torch.ones(32)})
        for version, folder in (("1", released), ("2", TINY_RETRAINED)):
            client.publish("policy", version, folder, timeout=120)
        old, new = (checkout(client, "policy", version) for version in "12")
        engines = (
            Sglang(
                old,
                cluster.socket(0),
                flags=["--enable-metrics", "--admin-api-key", ADMIN_KEY],
                module="sglang_meddling",
                label="tests",
            ),
            Sglang(new, cluster.socket(1), label="tests"),
        )
        with running(*engines) as (updated, fresh):
            yield SimpleNamespace(client=client, updated=updated, fresh=fresh, old=old, new=new)


def flush(engine):
    """It also waits for the engine's saves."""
    send_when_idle(engine, "POST", "/flush_cache")


def switch(engine, folder, **options):
    send(engine, "POST", "/update_weights_from_disk", {"model_path": str(folder), **options})


def assert_sharing(site, shares):
    for giver, taker in ((site.fresh, site.updated), (site.updated, site.fresh)):
        tokens = prompt(None)
        expected, _ = giver.generate(tokens, tokens=4)
        flush(giver)
        answer, cached = taker.generate(tokens, tokens=4)
        assert cached == WHOLE * shares
        assert answer == expected or not shares
    metrics = send(site.updated, "GET", "/metrics").decode()
    assert re.findall(r"^sglang:tensorkeel_sharing (\S+)$", metrics, re.M) == [str(float(shares))]


def test_an_engine_moves_to_the_namespace_of_its_new_version(site):
    tokens = prompt("before")
    site.updated.generate(tokens, tokens=4)
    flush(site.updated)

    switch(site.updated, site.new, weight_version="2")

    assert site.updated.generate(tokens, tokens=4)[1] == 0
    assert_sharing(site, True)


def test_nothing_is_shared_until_the_old_weights_pages_are_flushed(site):
    tokens = prompt("kept")
    flush(site.updated)
    switch(site.updated, site.old)
    site.updated.generate(tokens[:300], tokens=1)

    switch(site.updated, site.new, flush_cache=False)
    assert site.updated.generate(tokens, tokens=1)[1] == 288
    flush(site.updated)

    assert site.fresh.generate(tokens[:300], tokens=1)[1] == 0
    flush(site.fresh)
    assert site.fresh.generate(tokens, tokens=1)[1] == 288
    assert_sharing(site, True)


def test_other_tensors_end_the_sharing_until_they_are_as_they_were(site):
    name = "model.layers.0.input_layernorm.weight"
    flush(site.updated)
    switch(site.updated, site.new)
    for sign in (-1, 1):
        tensors = pickle.dumps([(name, sign * load_file(TINY_RETRAINED / "model.safetensors")[name])])
        update = {"serialized_named_tensors": [base64.b64encode(tensors).decode()]}
        flush(site.updated)
        send(site.updated, "POST", "/begin_weight_update", {})
        send(site.updated, "POST", "/update_weights_from_tensor", update)
        send(site.updated, "POST", "/end_weight_update", {})

        assert_sharing(site, sign == 1)


@pytest.mark.parametrize("pauses", [False, True])
def test_a_switch_beside_a_request_leaves_no_page_of_the_old_weights(site, pauses):
    tokens, sampling = prompt(None), {"temperature": 0, "max_new_tokens": 50, "ignore_eos": True}
    for folder in (site.old, site.new):
        body = {"input_ids": tokens, "sampling_params": sampling, "stream": True}
        with site.updated.open("/generate", body) as under_way:
            under_way.readline()
            if pauses:
                send(site.updated, "POST", "/pause_generation", {"mode": "retract"})
            try:
                switch(site.updated, folder)
            finally:
                send(site.updated, "POST", "/continue_generation", {"torch_empty_cache": False})
            under_way.read()

    assert site.updated.generate(tokens)[0] == site.fresh.generate(tokens, cache_salt="cold")[0]
    assert_sharing(site, True)


def test_an_engine_serves_and_shares_on_after_a_switch_that_cannot_be_made(site):
    tensors = load_file(TINY / "model.safetensors")
    files = {"config.json": (TINY / "config.json").read_bytes()}
    del tensors["model.layers.1.self_attn.k_proj.weight"]
    for version, source in (("partial", tensors | files), ("served", TINY_RETRAINED), ("next", TINY)):
        site.client.publish("failing", version, source, timeout=120)
    partial, served, following = (
        checkout(site.client, "failing", it) for it in ("partial", "served", "next")
    )
    switch(site.updated, site.new)

    with pytest.raises(HTTPError) as refusal:
        switch(site.updated, partial)
    assert "layers.1.self_attn.qkv_proj.weight" in refusal.value.read().decode()
    assert_sharing(site, True)

    switch(site.updated, served)
    for version in ("served", "next"):
        site.client.delete_version("failing", version)
    with pytest.raises(HTTPError):
        switch(site.updated, following)
    with pytest.raises(HTTPError) as refusal:
        switch(site.updated, partial)
    assert "no way back" in refusal.value.read().decode()
    assert site.updated.generate(tokens := prompt(None))[0] == site.fresh.generate(tokens)[0]


def test_a_change_in_place_that_a_flush_follows_reaches_no_other_engine(site):
    tokens, negation = prompt(None), {"name": "model.layers.0.input_layernorm.weight"}
    switch(site.updated, site.new)

    send(site.updated, "POST", "/get_weights_by_name", negation)
    flush(site.updated)
    site.updated.generate(tokens, tokens=4)
    flush(site.updated)

    assert site.fresh.generate(tokens, tokens=4)[1] == 0
    switch(site.updated, site.new)
    assert_sharing(site, True)


def test_an_engine_with_code_of_its_owners_shares_nothing_without_a_label():
    with (
        cluster_of(1) as cluster,
        running(Sglang(TINY, cluster.socket(0), module="sglang_meddling")) as [engine],
    ):
        engine.generate(prompt(None), tokens=4)
        engine.open("/flush_cache?timeout=60", {}).close()

        assert cluster.connect(0).status()["blocks"] == 0
        assert 'the code of sglang_meddling needs the option "label"' in engine.log
