"""LMCache's keys name a model by its path, and no LoRA adapter. Neither may lead to another's blocks."""

import base64
import io
import json
from contextlib import closing
from dataclasses import replace
from types import ModuleType, SimpleNamespace
from unittest.mock import MagicMock

import pytest
import torch
from harness.lmcache_server import Lmcache, adapter
from harness.models import TINY, TINY_RETRAINED
from harness.process import running, until
from harness.vllm_server import Vllm
from support import cluster_of, prompt
from tensorkeel.engines.identity import LMCACHE_MARK, LMCACHE_SPLIT
from tensorkeel.engines.vllm import lmcache_salts, media
from test_lmcache import Driver, keys_of, stored_bytes
from test_sglang_lora import train


@pytest.fixture(scope="module")
def cluster():
    with cluster_of(3) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def site(cluster, tmp_path_factory):
    """Engines of one path, on hosts of their own. One was started before a release, and two after it.

    Another has the new weights and other settings. Each start takes most of a minute, so they start in pairs.
    """
    models = tmp_path_factory.mktemp("models")
    (current := models / "current").symlink_to(TINY)
    (models / "draft").symlink_to(TINY_RETRAINED)
    (tuned := models / "tuned").mkdir()
    train(tuned, seed=1)
    flags = ["--enable-lora", "--lora-modules", f"tuned={tuned}", "--enable-prompt-embeds"]
    meddling, updating = (
        ["--worker-extension-cls", "meddling.Meddler"],
        {"VLLM_ALLOW_RUNTIME_LORA_UPDATING": 1},
    )
    overrides = ["--hf-overrides", '{"rms_norm_eps": 0.1}']
    with (
        running(*(Lmcache(adapter(cluster.socket(host))) for host in range(3))) as servers,
        running(
            Vllm(current, flags=[*flags, *meddling, *servers[0].flags(label="site")], environment=updating),
            Vllm(TINY_RETRAINED, flags=[*overrides, *servers[0].flags(label="site")]),
        ) as (old, overridden),
    ):
        (models / "draft").replace(current)
        with running(
            *(Vllm(current, flags=[*flags, *one.flags(label="site")]) for one in servers[1:])
        ) as engines:
            yield SimpleNamespace(
                old=old,
                overridden=overridden,
                first=engines[0],
                second=engines[1],
                servers=dict(zip([old, *engines], servers, strict=True)),
            )


def generate_and_store(site, engine, tokens, stored_tokens=512, **options):
    before = stored_bytes(site.servers[engine])
    answer = engine.generate(tokens, **options)
    until(lambda: stored_bytes(site.servers[engine]) >= before + stored_tokens * 4096)
    return answer


def test_engines_share_by_the_weights_that_they_have_loaded_whatever_the_files_are_now(site):
    tokens = prompt("release")
    old = generate_and_store(site, site.old, tokens)

    new = generate_and_store(site, site.first, tokens)

    assert (new.cached_tokens, new.tokens != old.tokens) == (0, True)
    assert site.second.generate(tokens)[:3] == (new.tokens, new.text, 512)


def test_an_adapter_gets_no_object_of_the_plain_model_from_another_host(site):
    tokens = prompt("lora")
    plain = generate_and_store(site, site.first, tokens)

    tuned = site.second.generate(tokens, model="tuned")

    assert (tuned.cached_tokens, tuned.tokens != plain.tokens) == (0, True)
    assert site.second.generate(tokens)[:3] == (plain.tokens, plain.text, 512)


def test_an_engine_with_other_settings_gets_no_object_from_another_host(site):
    tokens = prompt("settings")
    plain = generate_and_store(site, site.first, tokens)

    other = site.overridden.generate(tokens)

    assert (other.cached_tokens, other.tokens != plain.tokens) == (0, True)


def test_an_engine_with_larger_blocks_gets_no_object_whose_pages_are_arranged_otherwise(site):
    tokens = prompt("blocks")
    plain = generate_and_store(site, site.first, tokens)

    flags = [*site.servers[site.old].vllm_flags, "--block-size", 128]
    with running(Vllm(TINY_RETRAINED, flags=flags)) as (larger,):
        assert larger.generate(tokens).tokens == plain.tokens


def test_embeddings_get_no_object_of_other_embeddings(site):
    def ask(engine, seed, **options):
        torch.save(torch.randn(600, 128, generator=torch.manual_seed(seed)), file := io.BytesIO())
        body = {
            "model": "model",
            "prompt_embeds": base64.b64encode(file.getvalue()).decode(),
            "max_tokens": 6,
        }
        answer = engine.call("/v1/completions", body | {"temperature": 0, "ignore_eos": True, **options})
        return answer["choices"][0]["text"], (answer["usage"]["prompt_tokens_details"] or {}).get(
            "cached_tokens"
        ) or 0

    before = stored_bytes(site.servers[site.first])
    ask(site.first, 1)
    until(lambda: stored_bytes(site.servers[site.first]) >= before + 512 * 4096)

    for engine in (site.second, site.first):
        assert ask(engine, 2) == ask(engine, 2, cache_salt="cold")


def salts_of_an_engine(prefix_caching=True, processor_cache_gb=4, hashes_pictures=True):
    """Gives what makes the salt of a request."""

    class Tracker:
        def __init__(self, request):
            self.cache_salt = ""
            if hashes_pictures:
                self.mm_adjusted_prompt_ids = []

    wrapped = ("__init__", "update_state_after_alloc", "reset_cache", "get_num_new_matched_tokens")
    wrapped += ("on_new_request", "request_finished", "update_connector_output")
    methods = dict.fromkeys(wrapped, lambda *_: None)
    module = ModuleType("connector")
    module.LMCacheMPRequestTracker, module.LMCacheMPConnector = Tracker, type("Connector", (), methods)
    lmcache_salts._complete(module)
    media.install()
    config = MagicMock(ec_transfer_config=None)
    config.cache_config.enable_prefix_caching = prefix_caching
    config.model_config.multimodal_config.mm_processor_cache_gb = processor_cache_gb
    module.LMCacheMPConnector(config)

    def salt(picture=None, embeddings=None):
        pictures = (
            [SimpleNamespace(identifier=picture, mm_position=SimpleNamespace(offset=1))] if picture else []
        )
        plain = dict.fromkeys(("lora_request", "cache_salt", "prompt_is_token_ids"))
        return Tracker(SimpleNamespace(mm_features=pictures, prompt_embeds=embeddings, **plain)).cache_salt

    return salt


@pytest.mark.parametrize(
    ("prefix_caching", "cache_gb", "is_shared"), [(False, 0, False), (False, 4, True), (True, 0, True)]
)
def test_pictures_are_shared_only_if_they_are_named_by_their_contents(prefix_caching, cache_gb, is_shared):
    first, second = (salts_of_an_engine(prefix_caching, cache_gb) for _ in range(2))

    assert (first("renderer0-mm-1-image-0") == second("renderer0-mm-1-image-0")) == is_shared
    assert first() == second()


@pytest.mark.parametrize("is_loaded", [True, False])
def test_pages_that_a_failed_load_has_cost_a_request_are_not_stored(is_loaded):
    from lmcache.integration.vllm import lmcache_mp_connector as module

    lmcache_salts._complete(module)
    connector = MagicMock(_mamba_relocation_window=0)
    plain = dict.fromkeys(("lora_request", "prompt_embeds", "sampling_params", "kv_transfer_params"))
    request = MagicMock(mm_features=[], cache_salt="", num_computed_tokens=0, **plain)
    tracker = module.LMCacheMPRequestTracker(request)
    connector.request_trackers = {request.request_id: tracker}
    connector._get_request_tracker.return_value = tracker

    def allocate(pages):
        blocks = SimpleNamespace(get_block_ids=lambda: (pages,))
        module.LMCacheMPConnector.update_state_after_alloc(connector, request, blocks, 0)

    allocate([1, 2, 3])
    request.num_computed_tokens = 96 if is_loaded else 0
    allocate(pages := [1, 2, 3, 4] if is_loaded else [3, 2, 1, 4])

    assert tracker.allocated_block_ids == {0: pages}
    assert (tracker.max_offload_tokens, bool(tracker.cache_salt)) == (
        (None, False) if is_loaded else (0, True)
    )


def request_with_a_hit():
    """LMCache's connector, whose server has 64 tokens of a new request."""
    from lmcache.integration.vllm import lmcache_mp_connector as module
    from vllm.v1.request import RequestStatus

    lmcache_salts._complete(module)
    connector = MagicMock(_mamba_relocation_window=0, _hit_alignment_tokens=16)
    connector.scheduler_adapter.configure_mock(lmcache_tokens_per_chunk=32)
    connector.scheduler_adapter.check_lookup_result.return_value = 64
    plain = dict.fromkeys(("lora_request", "prompt_embeds", "sampling_params", "kv_transfer_params"))
    request = MagicMock(mm_features=[], cache_salt="", num_computed_tokens=0, **plain)
    request.status = RequestStatus.WAITING
    tracker = module.LMCacheMPRequestTracker(request)
    connector.request_trackers = {request.request_id: tracker}
    connector._get_request_tracker.return_value = tracker
    connector._get_or_create_request_tracker.return_value = tracker
    return module, connector, request, tracker


@pytest.mark.parametrize("is_chosen", [False, True])
def test_a_hit_that_another_connector_s_displaces_does_not_count_as_computed(is_chosen):
    module, connector, request, tracker = request_with_a_hit()
    blocks = SimpleNamespace(get_block_ids=lambda: ([1, 2, 3, 4],))

    count, _ = module.LMCacheMPConnector.get_num_new_matched_tokens(connector, request, 0)
    module.LMCacheMPConnector.update_state_after_alloc(connector, request, blocks, count * is_chosen)

    assert (count, tracker.num_lmcache_hit_tokens) == (64, 64 * is_chosen)
    assert is_chosen or connector.scheduler_adapter.free_lookup_locks.call_args.kwargs["end"] == 64


@pytest.mark.parametrize("has_failed", [False, True])
def test_no_hit_is_promised_that_would_never_be_loaded(has_failed):
    module, connector, request, tracker = request_with_a_hit()
    blocks = SimpleNamespace(get_block_ids=lambda: ([1, 2, 3, 4],))
    if has_failed:
        module.LMCacheMPConnector.update_state_after_alloc(connector, request, blocks, 0)

    count, waits = module.LMCacheMPConnector.get_num_new_matched_tokens(connector, request, 0)
    module.LMCacheMPConnector.update_state_after_alloc(connector, request, blocks, count)

    assert waits == (tracker.state == module.LMCacheMPRequestState.WAITING_FOR_LOAD) == (not has_failed)


@pytest.mark.parametrize("ends_during_the_load", [False, True])
def test_a_request_that_ends_during_lmcache_s_load_is_reported_only_once(ends_during_the_load):
    from vllm.v1.outputs import KVConnectorOutput

    module, connector, request, _ = request_with_a_hit()
    methods, blocks = module.LMCacheMPConnector, SimpleNamespace(get_block_ids=lambda: ([1, 2, 3, 4],))
    count, _ = methods.get_num_new_matched_tokens(connector, request, 0)
    methods.update_state_after_alloc(connector, request, blocks, count)
    if not ends_during_the_load:
        methods.update_connector_output(connector, KVConnectorOutput(finished_recving={request.request_id}))

    methods.request_finished(connector, request, [])
    output = KVConnectorOutput(finished_sending={request.request_id})
    methods.update_connector_output(connector, output)

    assert bool(output.finished_sending) != ends_during_the_load


def test_what_the_connector_does_not_hash_is_in_the_salt():
    salt, ones = salts_of_an_engine(hashes_pictures=False), torch.ones(4, 8, dtype=torch.bfloat16)

    assert salt("a cat") == salt("a cat") != salt("a dog")
    assert salt(embeddings=ones) == salt(embeddings=ones.clone()) != salt(embeddings=-ones)


def test_a_request_that_waits_through_a_reset_stores_nothing_under_the_old_weights():
    from lmcache.integration.vllm import lmcache_mp_connector as module
    from vllm import SamplingParams
    from vllm.v1.request import Request

    def begin():
        tracker = module.LMCacheMPRequestTracker(Request("one", [1] * 256, SamplingParams(), None))
        tracker.allocated_block_ids, tracker.num_engine_computed_tokens = {0: list(range(8))}, 256
        return tracker

    lmcache_salts._complete(module)
    early = begin()

    module.LMCacheMPConnector.reset_cache(SimpleNamespace(role=None, request_trackers={"one": early}))

    assert module.LMCacheMPRequestMetadata.GetStoreMetadata(early, 256, [32]) is None
    assert module.LMCacheMPRequestMetadata.GetStoreMetadata(begin(), 256, [32]).cache_salt


def test_a_request_that_was_looked_up_before_a_reset_loads_nothing():
    from lmcache.integration.vllm import lmcache_mp_connector as module
    from vllm import SamplingParams
    from vllm.v1.request import Request

    lmcache_salts._complete(module)
    kind, server = module.LMCacheMPConnector, MagicMock(lmcache_tokens_per_chunk=256)
    connector = MagicMock(request_trackers={}, scheduler_adapter=server, _hit_alignment_tokens=32)
    connector._get_or_create_request_tracker = lambda it: kind._get_or_create_request_tracker(connector, it)
    connector._get_request_tracker = connector.request_trackers.get
    early, late = (Request(name, [1] * 300, SamplingParams(), None) for name in ("early", "late"))
    server.check_lookup_result.return_value = 256
    assert kind.get_num_new_matched_tokens(connector, early, 0) == (256, True)

    kind.reset_cache(connector)

    assert kind.get_num_new_matched_tokens(connector, early, 0) == (0, False)
    kind.update_state_after_alloc(connector, early, SimpleNamespace(get_block_ids=tuple), 0)
    assert not connector.request_trackers["early"].is_ready_for_retrieving()
    assert server.free_lookup_locks.call_args.kwargs["end"] == 256
    assert kind.get_num_new_matched_tokens(connector, late, 0) == (256, True)


@pytest.mark.parametrize(
    "other",
    [
        {"length": 512},
        {"pictures": {"mm_processor_kwargs": {"size": 8}}},
        {"processor": '{"size": 8}'},
        {"other_config": '{"rope_parameters": {"rope_type": "default", "rope_theta": 8.0}}'},
        {"other_config": '{"rope_theta": 8.0}'},
    ],
)
def test_the_name_covers_the_maximum_length_and_how_pictures_are_prepared(tmp_path, other):
    from vllm.config import KVTransferConfig, ModelConfig, MultiModalConfig, VllmConfig

    def mark(length=256, pictures=None, processor="{}", other_config="{}", servers="a"):
        settings = json.loads((TINY / "config.json").read_text()) | json.loads(other_config)
        if "rope_theta" in json.loads(other_config):
            settings.pop("rope_parameters", None)
        (tmp_path / "config.json").write_text(json.dumps(settings))
        (tmp_path / "preprocessor_config.json").write_text(processor)
        model = ModelConfig(str(TINY), max_model_len=length, hf_config_path=str(tmp_path))
        config, options = VllmConfig(model), {"weights": "one", "lmcache.mp.server_urls": servers}
        model.model, model.multimodal_config = str(tmp_path), MultiModalConfig(**pictures or {})
        config.kv_transfer_config = KVTransferConfig(kv_connector_extra_config=options)
        return lmcache_salts._mark(config)

    assert mark() == mark() != mark(**other)
    # We refuse an engine with several servers, but their own memory still serves it by this name.
    assert mark() != mark(servers="a,b") != mark(servers="a,b", **other)
    # An adapter that knows nothing of the split takes it for an engine without the plugin.
    assert mark(servers="a,b").endswith(LMCACHE_SPLIT)
    assert LMCACHE_MARK not in mark(servers="a,b")


def assert_objects_end_with(site, change, **options):
    """They outlast a reset, but not ``change``. Nor does what is stored between that and the next reset."""
    engine, tokens = site.old, prompt(None, 900)
    generate_and_store(site, engine, tokens[:650], **options)
    engine.forget()
    assert engine.generate(tokens[:650], **options).cached_tokens == 512

    change()
    generate_and_store(site, engine, tokens, stored_tokens=256, **options)
    engine.forget()

    assert engine.generate(tokens, **options).cached_tokens == 0


def test_an_adapter_that_is_loaded_again_gets_no_object_of_its_earlier_self(site, tmp_path):
    def take_step(seed):
        train(tmp_path, seed)
        body = {"lora_name": "policy", "lora_path": str(tmp_path), "load_inplace": True}
        site.old.open("/v1/load_lora_adapter", body).close()

    take_step(1)
    assert_objects_end_with(site, lambda: take_step(2), model="policy")


def test_weights_that_a_trainer_s_own_call_has_changed_get_no_object_of_the_earlier_ones(site):
    assert_objects_end_with(
        site, lambda: site.old.open("/collective_rpc", {"method": "negate_a_norm"}).close()
    )


def test_an_engine_whose_weights_may_have_been_updated_shares_nothing(site):
    tokens = prompt("updated")
    site.first.forget()  # LMCache holds a request's pages until a later step hears that they are stored.
    assert site.first.call("/reset_prefix_cache?reset_external=true", {})["success"]

    generate_and_store(site, site.first, tokens)

    assert site.second.generate(tokens).cached_tokens == 0


@pytest.mark.parametrize(
    ("mark", "options", "found"),
    [
        ("", {}, 0),
        ("", {"no_lora": True}, 0),
        ("", {"weights": "one"}, 0),
        ("", {"weights": "two", "no_lora": True}, 0),
        (LMCACHE_MARK, {}, 0),
        (LMCACHE_MARK, {"weights": "three"}, 2),
    ],
)
def test_what_an_engine_has_not_told_its_server_must_come_from_the_options(cluster, mark, options, found):
    """A server that has just started cannot tell from the files what an engine has loaded."""
    keys = [replace(key, model_name=f"{TINY}{mark}") for key in keys_of(TINY)]
    with (
        closing(Driver(cluster.socket(0), **options)) as writer,
        closing(Driver(cluster.socket(1), **options)) as reader,
    ):
        assert writer.store(keys, [torch.ones(64)] * 2) == bool(found)
        assert reader.look_up(keys) == found
