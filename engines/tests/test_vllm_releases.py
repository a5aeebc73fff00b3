"""What may differ among vLLM's releases. `engines/test` runs this on the oldest and on the newest."""

from concurrent.futures import ThreadPoolExecutor
from dataclasses import fields
from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest
import vllm.config
from harness.models import TINY, TINY_RETRAINED
from harness.process import running, until
from harness.vllm_server import Vllm, connector
from support import cluster_of, prompt, with_triton
from tensorkeel.engines.checkout import checkout
from tensorkeel.engines.vllm import follower, releases, settings
from vllm import envs
from vllm.v1.engine.core import EngineCore, EngineCoreProc
from vllm.v1.request import Request

AGENTS = [f"agent-{index}" for index in range(4)]


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    """It has the second model runner, which is the default on GPUs. Triton's interpreter runs its kernels."""
    variables = {"VLLM_USE_V2_MODEL_RUNNER": 1, **with_triton(tmp_path_factory.mktemp("triton"))}
    # Three prompts fit, until they need a seventh page each.
    flags = [*connector(), "--enable-prefix-caching", "--num-gpu-blocks-override", 19]
    flags += ["--max-num-seqs", 4, "--max-num-batched-tokens", 256, "--load-format", "tensorkeel"]
    with cluster_of(2) as cluster:
        client = cluster.connect(0)
        for version, folder in {"1": TINY, "2": TINY_RETRAINED}.items():
            client.publish("tiny", version, folder, timeout=300)
        first, second = (checkout(client, "tiny", version) for version in "12")
        with running(Vllm(first, cluster.socket(0), flags, max_tokens=256, environment=variables)) as [
            engine
        ]:
            yield SimpleNamespace(engine=engine, first=first, second=second)


def test_hits_give_the_tokens_of_a_cold_run_also_after_a_crowd_has_run_out_of_pages(site):
    def ask(agent, **options):
        return engine.generate(prompt(agent, 188), None if options else agent, 10, **options)

    engine = site.engine
    assert (
        "Using V2 Model Runner" in engine.log or "VLLM_USE_V2_MODEL_RUNNER" not in envs.environment_variables
    )
    cold = [ask(agent, cache_salt="cold").tokens for agent in AGENTS]
    with ThreadPoolExecutor(len(AGENTS)) as pool:
        crowd = [answer.tokens for answer in pool.map(ask, AGENTS)]
    engine.forget()
    warm = list(map(ask, AGENTS))

    assert cold == crowd == [answer.tokens for answer in warm]
    assert [answer.cached_tokens for answer in warm] == [160] * len(AGENTS)
    until(lambda: engine.metric("kv_cache_usage_perc") == 0)


def test_the_cache_follows_a_switch_of_weights_and_the_way_back(site):
    def ask():
        answer = site.engine.generate(prompt("switch", 100), tokens=4)
        site.engine.forget()
        return answer.tokens, answer.cached_tokens

    old, _ = ask()
    site.engine.switch_to(site.second)
    new, cached = ask()
    assert (cached, ask()) == (0, (new, 96))
    site.engine.switch_to(site.first)

    assert ask() == (old, 96)
    assert new != old


@pytest.mark.parametrize("part", settings.CLASSES)
def test_each_setting_and_variable_of_vllm_is_in_one_class(part):
    kind = getattr(vllm.config, part, None)
    known = [it.name for it in fields(kind)] if kind else envs.environment_variables

    listed = [name for names in settings.CLASSES[part].values() for name in names]

    assert len(listed) == len(set(listed))
    assert set(known) <= set(listed)


def test_a_release_that_lacks_what_we_use_later_is_refused_with_those_that_work(monkeypatch):
    releases.check.__wrapped__()
    monkeypatch.setattr(Request, "__init__", lambda _: None)

    with pytest.raises(ValueError, match=r"Request has no \w+. Use vLLM 0.32 to 0.36"):
        releases.check.__wrapped__()


@pytest.mark.parametrize("label", [None, "run-1"])
@pytest.mark.parametrize(
    ("kind", "method", "is_plain"),
    [
        (EngineCoreProc, "synchronize_device", True),
        (EngineCoreProc, "apply_model", False),
        (EngineCoreProc, print, False),
        (EngineCore, "synchronize_device", False),
    ],
)
def test_an_engine_whose_caller_can_reach_the_model_needs_a_label(monkeypatch, kind, method, is_plain, label):
    core = MagicMock(spec=kind, model_executor=MagicMock(**{"collective_rpc.return_value": [None]}))
    monkeypatch.setattr(releases, "caller", lambda wanted: core if wanted is EngineCore else MagicMock())
    ours = MagicMock(**{"_vllm_config.kv_transfer_config.kv_connector_extra_config": {"label": label}})

    follower.Follower.join(ours)
    core.collective_rpc(method)

    assert ours.leave_shared_cache.called == (not is_plain and not label)
