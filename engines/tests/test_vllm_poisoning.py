"""What is computed from a failed load must never be saved: no checksum could tell it from the truth."""

from types import SimpleNamespace

import pytest
from harness.models import MAMBA, TINY
from harness.process import running
from harness.vllm_server import MAMBA_FLAGS, Vllm, connector
from support import cluster_of, prompt


@pytest.fixture(scope="module", params=[(TINY, []), (MAMBA, MAMBA_FLAGS)], ids=["dense", "hybrid"])
def site(request):
    model, flags = request.param
    with (
        cluster_of(2) as cluster,
        running(
            Vllm(model, cluster.socket(0), [*flags, *connector()]),
            Vllm(model, cluster.socket(1), [*flags, *connector("Failing", "faulty_connectors")]),
            Vllm(model, cluster.socket(1), [*flags, *connector("FailingSilently", "faulty_connectors")]),
        ) as (sound, failing, silent),
    ):
        yield SimpleNamespace(sound=sound, failing=failing, silent=silent)


def extend_then_reuse(sound, faulty, tokens, session):
    """The faulty engine loads a short prefix and computes the rest. Then the sound one uses all of it."""
    # The salt gives these blocks other keys.
    cold = sound.generate(tokens, cache_salt="cold")
    assert cold.cached_tokens == 0
    sound.generate(tokens[:100], session, tokens=1)
    sound.forget()
    extended = faulty.generate(tokens, session)
    faulty.forget()
    assert "the load failed" in faulty.log
    reused = sound.generate(tokens, session)
    assert reused.cached_tokens == 640
    return cold.tokens, extended.tokens, reused.tokens


@pytest.mark.parametrize("session", [None, "failing"])
def test_a_failed_load_is_recomputed_and_poisons_nothing(site, session):
    cold, extended, reused = extend_then_reuse(site.sound, site.failing, prompt(f"a {session}"), session)

    assert extended == cold
    assert reused == cold


def test_control_a_connector_that_ignores_the_failure_poisons_the_next_engine(site):
    cold, extended, reused = extend_then_reuse(site.sound, site.silent, prompt("control"), None)

    assert extended != cold
    assert reused != cold
