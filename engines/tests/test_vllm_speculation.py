"""Hybrids with speculative decoding, against vLLM alone."""

import json
import re
import shutil

import pytest
import torch
from harness.models import LINEAR, WINDOWED
from harness.process import running
from harness.vllm_server import Vllm, connector
from safetensors.torch import load_file, save_file
from support import cluster_of, prompt, with_triton


def with_mtp(folder):
    """The linear model's layers in Qwen3.5's own order, and with a head that predicts further tokens."""
    shutil.copytree(LINEAR, folder)
    old = load_file(LINEAR / "model.safetensors")
    tensors = {name.replace("model.layers.1.", "mtp.layers.0."): old[name] for name in old}
    tensors |= {
        name.replace("layers.0.", "layers.1."): old[name].clone() for name in old if "layers.0." in name
    }
    norm = tensors["model.norm.weight"]
    for name in ("norm", "pre_fc_norm_embedding", "pre_fc_norm_hidden"):
        tensors[f"mtp.{name}.weight"] = norm.clone()
    tensors["mtp.fc.weight"] = torch.eye(len(norm), dtype=norm.dtype).repeat(1, 2)
    save_file(tensors, folder / "model.safetensors")
    config = json.loads((folder / "config.json").read_text())
    config |= {"mtp_num_hidden_layers": 1, "layer_types": 3 * ["linear_attention"] + ["full_attention"]}
    (folder / "config.json").write_text(json.dumps(config))
    return folder


@pytest.mark.parametrize(
    ("model", "method"),
    [(WINDOWED, "ngram"), (LINEAR, "ngram"), (None, "mtp")],
    ids=["windowed-ngram", "linear-ngram", "linear-mtp"],
)
def test_each_turn_on_another_host_is_what_vllm_alone_gives(model, method, tmp_path):
    model = model or with_mtp(tmp_path / "model")
    speculation = {"method": method, "num_speculative_tokens": 2}
    options = {"tokens": 32}
    if method == "ngram":
        speculation |= {"prompt_lookup_min": 1, "prompt_lookup_max": 2}
        # Among so few tokens, even the drafts for a random model are often accepted.
        options["allowed_token_ids"] = [1000, 1001, 1002]
    flags = ["--enable-prefix-caching", "--speculative-config", json.dumps(speculation)]
    # The proposer of n-grams would otherwise give the model a spinning thread for every core.
    variables = {"NUMBA_NUM_THREADS": 1, "VLLM_USE_V2_MODEL_RUNNER": 0}
    settings = {
        "max_tokens": 3072,
        "environment": variables | ({} if model == WINDOWED else with_triton(tmp_path)),
    }
    with cluster_of(2) as cluster:
        ours = [Vllm(model, cluster.socket(host), [*flags, *connector()], **settings) for host in (0, 1)]
        with running(Vllm(model, flags=flags, **settings), *ours) as (alone, first, second):
            for session in (None, "chat"):
                block = int(re.search(r"/b(\d+)/", first.namespaces[0])[1])
                history, hits = prompt(f"chat {session}", max(600, 2 * block + 5)), []
                for turn, engine in enumerate([first, second, first]):
                    expected = alone.generate(history, **options)
                    answer = engine.generate(history, session, **options)
                    engine.forget()

                    assert (answer.tokens, answer.cached_tokens) == (expected.tokens, expected.cached_tokens)
                    assert len(set(answer.tokens)) > 1
                    hits.append(answer.cached_tokens)
                    history += answer.tokens + prompt(f"turn {turn}", block)
                assert hits[0] == 0 < hits[1] < hits[2]
            drafted, accepted = (
                [one.metric(f"spec_decode_num_{what}_tokens_total") for one in (alone, first, second)]
                for what in ("draft", "accepted")
            )
            assert sum(drafted[1:]) == drafted[0] > accepted[0] == sum(accepted[1:])
            assert accepted[0] or method == "mtp"
