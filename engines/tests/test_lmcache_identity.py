"""LMCache's keys name a model by its path, and no LoRA adapter. Neither may lead to another's blocks."""

import time
from contextlib import closing

import pytest
import torch
from harness.lmcache_server import Lmcache, adapter
from harness.models import TINY, TINY_RETRAINED
from harness.process import running, until
from harness.vllm_server import Vllm
from support import cluster_of, prompt
from test_lmcache import Driver, keys_of, stored_bytes
from test_sglang_lora import train

OBJECTS = [torch.ones(64)] * 2


@pytest.fixture
def cluster():
    with cluster_of(2) as cluster:
        yield cluster


@pytest.fixture
def current(tmp_path):
    (tmp_path / "current").symlink_to(TINY)
    return tmp_path / "current"


def release(current):
    # A file system's clock is coarse, and lags.
    now, clock = time.time(), current.with_name("clock")
    until(lambda: clock.touch() or clock.stat().st_ctime > now)
    current.with_name("draft").symlink_to(TINY_RETRAINED)
    current.with_name("draft").replace(current)


def test_a_server_gives_no_old_object_once_the_files_are_new(cluster, current):
    with closing(Driver(cluster.socket(0))) as writer, closing(Driver(cluster.socket(1))) as reader:
        assert writer.store(keys_of(current), OBJECTS)
        assert reader.look_up(keys_of(current)) == 2

        release(current)

        assert reader.look_up(keys_of(current)) == 0


def store_of_an_old_engine(cluster, server, current):
    """What an engine with the new weights then finds on another host."""
    server.store(keys_of(current), OBJECTS)
    with closing(Driver(cluster.socket(1))) as reader:
        return reader.look_up(keys_of(TINY_RETRAINED))


def test_a_release_before_an_engines_first_request_does_not_mislabel_its_objects(cluster, current):
    with closing(Driver(cluster.socket(0))) as server:
        release(current)

        assert store_of_an_old_engine(cluster, server, current) == 0


@pytest.mark.xfail(strict=True, reason="LMCache does not tell a server when an engine loaded its weights")
def test_a_server_that_restarts_after_a_release_does_not_mislabel_an_old_engines_objects(cluster, current):
    release(current)
    with closing(Driver(cluster.socket(0))) as server:
        assert store_of_an_old_engine(cluster, server, current) == 0


def test_an_adapter_gets_no_object_of_the_plain_model_from_another_host(cluster, tmp_path):
    train(tmp_path, seed=1)
    tokens, lora = prompt("lora"), ["--enable-lora", "--lora-modules", f"tuned={tmp_path}"]
    with (
        running(*(Lmcache(adapter(cluster.socket(host))) for host in (0, 1))) as servers,
        running(*(Vllm(TINY, flags=[*lora, *server.vllm_flags]) for server in servers)) as (first, second),
    ):
        plain = first.generate(tokens)
        until(lambda: stored_bytes(servers[0]) >= 512 * 4096)

        tuned = second.generate(tokens, model="tuned")

        assert (tuned.cached_tokens, tuned.tokens != plain.tokens) == (0, True)
        assert second.generate(tokens)[:3] == (plain.tokens, plain.text, 512)


@pytest.mark.xfail(strict=False, reason="LMCache's keys leave out the adapter")
def test_an_adapter_is_kept_apart_without_the_plugin(cluster, tmp_path):
    train(tmp_path, seed=1)
    tokens, lora = prompt("no plugin"), ["--enable-lora", "--lora-modules", f"tuned={tmp_path}"]
    with (
        running(*(Lmcache(adapter(cluster.socket(host))) for host in (0, 1))) as servers,
        running(
            *(Vllm(TINY, flags=[*lora, *it.vllm_flags], environment={"VLLM_PLUGINS": ""}) for it in servers)
        ) as (first, second),
    ):
        first.generate(tokens)
        until(lambda: stored_bytes(servers[0]) >= 512 * 4096)

        assert second.generate(tokens, model="tuned").cached_tokens == 0
