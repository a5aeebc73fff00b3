"""The digest by which a rank confirms its weights, and what the ranks' answers add up to."""

import pytest
import torch
from tensorkeel.engines.fingerprints import digest_of
from tensorkeel.engines.provenance import FIRST
from tensorkeel.engines.vllm.updates import Held, Standing, name_of


@pytest.mark.parametrize(
    ("dtype", "size"), [(torch.bfloat16, 9_000_001), (torch.float32, 5), (torch.uint8, 5)]
)
def test_a_digest_sees_two_signs_or_two_places_change(dtype, size):
    values = (torch.arange(size + 1) % 100).to(dtype)[1:]
    model = torch.nn.ParameterList([torch.nn.Parameter(values, requires_grad=False)])
    first = digest_of(model)

    values[-2:] = -values[-2:]
    negated = digest_of(model)
    values[-2:] = -values[-2:].flip(0)
    swapped = digest_of(model)
    values[-2:] = values[-2:].flip(0)

    assert len({None, first, negated, swapped}) == 4
    assert digest_of(model) == first


def test_a_model_that_is_half_reloaded_has_no_digest():
    assert digest_of(torch.nn.Linear(2, 2, device="meta")) is None


@pytest.mark.parametrize("answers", [[FIRST, "new"], ["new", None], ["new", "other"]])
def test_ranks_that_differ_share_nothing(answers):
    standing = Standing()
    standing.hear(answers)

    assert standing.shared is None


def test_without_a_witness_for_each_rank_an_engine_shares_only_with_its_like():
    def name(*contents, is_verbatim=False):
        return name_of([Held("new", it, it == "witnessed", is_verbatim) for it in contents])

    assert name("witnessed", "witnessed") == "new"
    assert name("a", "b", is_verbatim=True) == name("c", is_verbatim=True)
    assert len({"new", name("witnessed", "a"), name("witnessed", "b"), name("a", is_verbatim=True)}) == 4
