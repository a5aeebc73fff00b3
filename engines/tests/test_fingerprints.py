"""A watch notices changes of a model that nobody announces, and only changes."""

import copy
from contextlib import nullcontext

import pytest
import torch
from tensorkeel.engines.fingerprints import Watch, digest_of, hashes_of


def large_model():
    torch.manual_seed(0)
    model = torch.nn.Linear(4096, 4096, bias=False)
    model.register_buffer("scale", torch.tensor(2.0))
    model.register_buffer("experts", torch.randn(3, 40, 50).transpose(1, 2))
    return model


CHANGES = {
    "row": lambda model: model.weight.data[3001].add_(1),
    "one element": lambda model: model.weight.data[3001, 77].add_(1),
    "two that swap": lambda model: model.weight.data[3001, 77:79].copy_(
        model.weight.data[3001, 77:79].flip(0)
    ),
    "column": lambda model: model.weight.data[:, 3001].add_(1),
    "buffer": lambda model: model.scale.data.add_(1),
    "expert's row": lambda model: model.experts.data[2, 7].zero_(),
    "replaced": lambda model: setattr(model.weight, "data", model.weight.data * 2),
    "new buffer": lambda model: model.register_buffer("more", torch.ones(1)),
}


@pytest.mark.parametrize("mode", [nullcontext, torch.inference_mode])
def test_one_look_sees_a_write_that_moves_no_counter(mode):
    with mode():
        watch = Watch(model := large_model())
        for name, change in CHANGES.items():
            model(torch.ones(4096))
            assert not watch.has_changed(), name
            change(model)
            assert watch.has_changed(), name


def test_digests_go_by_contents():
    other = copy.deepcopy(model := large_model())
    for digest in (digest_of, hashes_of):
        assert digest(model, buffers=True) == digest(other, buffers=True)
    other.scale += 1
    for digest in (digest_of, hashes_of):
        assert digest(model) == digest(other)
        assert digest(model, buffers=True) != digest(other, buffers=True)
