"""SGLang's shared cache follows its weights."""

import base64
import pickle
import re
from types import SimpleNamespace

import pytest
from harness.models import TINY, TINY_RETRAINED
from harness.process import running
from harness.sglang_server import Sglang
from safetensors.torch import load_file
from support import cluster_of, prompt
from tensorkeel.engines.checkout import checkout
from test_sglang_identity import ADMIN_KEY, send, send_when_idle

WHOLE = 640


@pytest.fixture(scope="module")
def site():
    with cluster_of(2) as cluster:
        client = cluster.connect(0)
        for version, folder in (("1", TINY), ("2", TINY_RETRAINED)):
            client.publish("policy", version, folder, timeout=120)
        old, new = (checkout(client, "policy", version) for version in "12")
        engines = (
            Sglang(old, cluster.socket(0), flags=["--enable-metrics", "--admin-api-key", ADMIN_KEY]),
            Sglang(new, cluster.socket(1)),
        )
        with running(*engines) as (updated, fresh):
            yield SimpleNamespace(updated=updated, fresh=fresh, old=old, new=new)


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
