"""Tensor parallelism in SGLang: the ranks share one record, in which each has its part of every block."""

import json
import re
from urllib.error import HTTPError

import pytest
import torch
from harness.models import TINY, TINY_RETRAINED
from harness.process import running, until
from harness.sglang_server import Sglang
from recording import calls
from safetensors.torch import load_file
from support import altered, cluster_of, prompt, rot, two_readers
from tensorkeel.engines.checkout import checkout
from test_sglang_identity import ADMIN_KEY, send

TWO_RANKS = ["--tp-size", 2, "--disable-custom-all-reduce"]


def test_two_ranks_store_each_page_once_and_load_their_own_parts():
    with cluster_of(1) as cluster:
        engine = Sglang(TINY, cluster.socket(0), flags=TWO_RANKS, module="recording", label="tests")
        with running(engine):
            assert set(re.findall(r"in the namespace (\S+)", engine.log)) == {engine.namespace}
            client, tokens = cluster.connect(0), prompt("parallel")
            cold, _ = engine.generate(tokens)

            def stored():
                return list(dict.fromkeys(key for put in calls(engine, "put") for key in put.keys))

            def take_turn():
                engine.open("/flush_cache?timeout=60", {}).close()
                return engine.generate(tokens)

            # A page is two blocks.
            until(lambda: len(stored()) == 20 * 2)
            assert take_turn() == (cold, 640)

            # The control: the last rank's parts are really used.
            kept, last = (it.resolve(stored()) for it in two_readers(client, engine.namespace))
            (keys, parts), cache = altered(last), client.cache(engine.namespace)
            cache.drop()
            cache.put(keys, [bytes(block.data) + part for block, part in zip(kept, parts, strict=True)])
            wrong, cached = take_turn()
            assert cached == 640
            assert wrong != cold

            before, own = len(stored()), client.cache(engine.namespace, tenant="acme")
            engine.generate(tokens, cache_salt="tenant:acme")
            until(lambda: own.prefix_len(stored()[before:]) == 20 * 2)
            engine.open("/flush_cache?timeout=60", {}).close()
            assert engine.generate(tokens, cache_salt="tenant:acme") == (cold, 640)

            # Rot in one rank's part ends the prefix of both.
            block = bytes(own.resolve(stored()[before:])[10 * 2].data)
            rot(cluster, 0, block[len(block) // 2 :])
            engine.open("/flush_cache?timeout=60", {}).close()
            generated, cached = engine.generate(tokens, cache_salt="tenant:acme")
            assert generated == cold
            assert cached <= 10 * 32


def test_a_change_of_one_ranks_weights_ends_the_sharing_of_all():
    with cluster_of(2) as cluster:
        flags = [*TWO_RANKS, "--admin-api-key", ADMIN_KEY]
        engine = Sglang(TINY, cluster.socket(0), flags=flags, module="sglang_meddling", label="tests")
        with running(engine):
            tokens, norm = prompt("meddled"), "model.layers.0.input_layernorm.weight"

            def take_turn():
                send(engine, "POST", "/flush_cache?timeout=60")
                return engine.generate(tokens)

            def negate():
                send(engine, "POST", "/flush_cache?timeout=60")
                send(engine, "POST", "/get_weights_by_name", {"name": norm})

            negate()
            wrong, _ = take_turn()
            negate()
            send(engine, "POST", "/update_weight_version", {"new_version": "as at first"})

            right, cached = take_turn()
            assert right != wrong
            assert cached == 0
            assert take_turn() == (right, 640)

            tensors = load_file(TINY_RETRAINED / "model.safetensors") | {"hides_the_norm": torch.ones(1)}
            assert_refuses(engine, cluster.connect(0), "1", tensors)


def test_a_pipeline_that_switches_beside_a_request_keeps_no_page_of_the_old_weights():
    with cluster_of(2) as cluster:
        client, tokens = cluster.connect(0), prompt("stages")
        for version, folder in (("1", TINY), ("2", TINY_RETRAINED)):
            client.publish("staged", version, folder, timeout=120)
        old, new = (checkout(client, "staged", version) for version in "12")
        engine = Sglang(old, cluster.socket(0), flags=["--pp-size", 2, "--admin-api-key", ADMIN_KEY])
        body = {"input_ids": tokens, "sampling_params": {"max_new_tokens": 50, "ignore_eos": True}}
        with running(engine):
            with engine.open("/generate", body | {"stream": True}) as under_way:
                under_way.readline()
                send(engine, "POST", "/update_weights_from_disk", {"model_path": str(new)})
                under_way.read()

            assert engine.generate(tokens) == engine.generate(tokens, cache_salt="cold")

            for layer in (3, 0):
                tensors = load_file(TINY / "model.safetensors")
                del tensors[f"model.layers.{layer}.self_attn.k_proj.weight"]
                assert_refuses(engine, client, str(layer), tensors)
            before = engine.generate(tokens)[0]
            send(engine, "POST", "/update_weights_from_disk", {"model_path": str(old)})
            assert engine.generate(tokens)[0] != before


def assert_refuses(engine, client, version, tensors):
    """A switch to ``tensors`` fails on one rank, and changes no other."""

    def state(salt):
        path = json.loads(send(engine, "GET", "/model_info"))["model_path"]
        return path, engine.generate(prompt(version, 100), 6, cache_salt=salt)

    files = {"config.json": (TINY / "config.json").read_bytes()}
    client.publish("partial", version, tensors | files, timeout=120)
    before, partial = state("before"), checkout(client, "partial", version)

    with pytest.raises(HTTPError) as refusal:
        send(engine, "POST", "/update_weights_from_disk", {"model_path": str(partial)})

    assert "tensorkeel cannot load" in refusal.value.read().decode()
    assert state("after") == before
