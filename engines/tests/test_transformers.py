"""Models and conversations in transformers."""

import json
import shutil
import tempfile
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import patch

import pytest
import torch
from harness.models import LINEAR, MAMBA, MLA, TINY, TINY_RETRAINED, WINDOWED
from harness.process import TIMEOUT_S, until
from launches import Launches
from support import altered, cluster_of, prompt, rot
from tensorkeel.engines.layer import Layer
from tensorkeel.engines.transformers import Sessions, load
from transformers import AutoModelForCausalLM, AutoTokenizer

torch.set_num_threads(1)


@pytest.fixture
def cluster():
    with cluster_of(3) as cluster:
        cluster.connect(0).publish("tiny", "1", TINY)
        yield cluster


@pytest.fixture
def sessions(cluster):
    """On hosts 0 and 1, with the model that each has loaded from the layer."""
    layers = [Layer(cluster.socket(host), TIMEOUT_S) for host in (0, 1)]
    models = [load(cluster.connect(host), "tiny", "1", shared=bool(host)) for host in (0, 1)]
    yield list(map(Sessions, models, layers))
    for layer in layers:
        layer.close()


def generate(model, tokens, cache=None):
    options = {"past_key_values": cache, "min_new_tokens": 16, "max_new_tokens": 16, "do_sample": False}
    return model.generate(torch.tensor([tokens]), **options)[0].tolist()


def cold(tokens, folder=TINY):
    return generate(AutoModelForCausalLM.from_pretrained(folder), tokens)


def take_turn(sessions, tokens, session="chat"):
    turn = sessions.restore(session, tokens)
    tokens = generate(sessions.model, tokens, turn.cache)
    return tokens, turn.cached_tokens, turn.save(tokens)


def test_a_shared_model_lies_in_the_nodes_memory_and_a_private_one_can_be_trained(cluster):
    client = cluster.connect(2)
    arena = client.arena()
    shared, private = load(client, "tiny", "1", shared=True), load(client, "tiny", "1")

    assert all(0 <= p.data_ptr() - arena.address < arena.size for p in shared.parameters())
    assert AutoTokenizer.from_pretrained(shared.name_or_path).encode("Hello")
    private.lm_head.weight.data.zero_()
    assert shared.lm_head.weight.any()


@pytest.mark.parametrize("session", [None, "chat"])
def test_a_conversation_follows_its_turns_from_host_to_host(sessions, session):
    history = prompt("chat")
    for turn, cached in enumerate((0, 640, 704)):
        expected = cold(history)

        assert take_turn(sessions[turn % 2], history, session) == (expected, cached, True)
        history = expected + prompt(f"turn {turn}", 50)


def test_a_block_that_has_rotted_is_computed_and_saved_again(cluster, sessions):
    first, *_ = take_turn(sessions[0], prompt("rot"))
    history = first + prompt("more", 50)
    assert take_turn(sessions[0], history)[1:] == (640, True)
    rot(cluster, 0, bytes(cluster.connect(0).cache(sessions[0].namespace).read("chat")[20].data))

    assert take_turn(sessions[0], history) == (cold(history), 640, True)
    assert take_turn(sessions[0], history) == (cold(history), 704, True)


def test_the_copies_of_a_turn_do_not_grow_with_its_blocks(sessions):
    counts = []
    for length in (70, 650):
        tokens = prompt(f"copies {length}", length)
        turn = sessions[0].restore(f"chat {length}", tokens)
        sessions[0].model(torch.tensor([tokens]), past_key_values=turn.cache)
        with Launches() as launches:
            assert turn.save(tokens)
            assert sessions[0].restore(f"chat {length}", tokens).cached_tokens == length // 32 * 32
        counts.append(launches.counts)

    assert counts[0] == counts[1]


@pytest.fixture(params=[WINDOWED, LINEAR, MAMBA], ids=lambda folder: folder.name)
def hybrids(request, cluster):
    """On hosts 0 and 1."""
    model = AutoModelForCausalLM.from_pretrained(request.param, dtype=torch.float32)
    layers = [Layer(cluster.socket(host), TIMEOUT_S) for host in (0, 1)]
    yield [Sessions(model, layer) for layer in layers]
    for layer in layers:
        layer.close()


@pytest.mark.parametrize("session", [None, "chat"])
def test_a_hybrid_resumes_at_the_end_of_the_last_prompt_or_after_a_rewind_of_an_earlier_one(hybrids, session):
    history = prompt("hybrid", 100)
    for turn, cached in enumerate((0, 96, 256)):
        expected = generate(hybrids[0].model, history)

        assert take_turn(hybrids[turn % 2], history, session) == (expected, cached, True)
        history = expected + prompt(f"turn {turn}", 150)

    edited = history[:400] + prompt("the edit", 10)
    assert take_turn(hybrids[1], edited, session) == (generate(hybrids[0].model, edited), 256, True)


def test_a_move_takes_the_latest_checkpoint_along(cluster, hybrids):
    history, node = prompt("moved", 100), cluster.connect(1)
    for turn in range(2):
        history = take_turn(hybrids[0], history)[0] + prompt(f"turn {turn}", 150)
    node.cache(hybrids[0].namespace).move("chat", to="host-1")
    before = node.status()["fetched_bytes"]

    assert take_turn(hybrids[1], history) == (generate(hybrids[0].model, history), 256, True)
    assert node.status()["fetched_bytes"] == before


def test_with_drives_a_checkpoint_is_only_its_sessions_state():
    model, tokens = AutoModelForCausalLM.from_pretrained(LINEAR, dtype=torch.float32), prompt("state", 400)
    with cluster_of(2, disk="256MiB") as cluster:
        hosts = [Sessions(model, Layer(cluster.socket(host), TIMEOUT_S)) for host in (0, 1)]
        for host, length, name, cached in (0, 100, "chat", 0), (1, 200, "chat", 96), (0, 400, "fork", 192):
            expected = generate(model, tokens[:length])
            assert take_turn(hosts[host], tokens[:length], name) == (expected, cached, True)

        keys = hosts[0].restore(None, tokens)._checkpoint_keys(3)
        assert cluster.connect(0).cache(hosts[0].namespace).prefix_len(keys) == 0
        for sessions in hosts:
            sessions.layer.close()


def test_a_session_that_resumes_from_anothers_checkpoint_gets_its_own(cluster, hybrids):
    tokens = prompt("twins", 200)
    for name in ("first", "second"):
        take_turn(hybrids[0], tokens[:100], name)

    cache = cluster.connect(2).cache(hybrids[0].namespace)
    assert [block.key for block in cache.read("second")] == [block.key for block in cache.read("first")]


def test_a_free_removes_the_checkpoints_of_its_session(cluster, hybrids):
    tokens, cache = prompt("freed", 100), cluster.connect(2).cache(hybrids[0].namespace)
    turn = hybrids[0].restore("chat", tokens)
    assert turn.save(generate(hybrids[0].model, tokens, turn.cache))
    keys = turn._checkpoint_keys(3)
    assert cache.prefix_len(keys) == len(keys)

    cache.free("chat")

    until(lambda: cache.prefix_len(keys) == 0)


def test_control_an_altered_checkpoint_gives_other_tokens(hybrids):
    tokens = prompt("altered", 200)
    turn = hybrids[0].restore("chat", tokens)
    expected = generate(hybrids[0].model, tokens, turn.cache)
    keys = turn._checkpoint_keys(6)
    blocks = [SimpleNamespace(key=k, data=b) for k, b in zip(keys, turn._checkpoint, strict=True)]
    _, turn._checkpoint = altered(blocks)
    turn.save(expected)

    wrong, cached, _ = take_turn(hybrids[1], tokens)

    assert cached == 192
    assert wrong != expected


def test_mla_gives_the_tokens_of_a_cold_run_on_another_host(sessions):
    model, tokens = AutoModelForCausalLM.from_pretrained(MLA), prompt("mla")
    first, second = (Sessions(model, one.layer) for one in sessions)
    take_turn(first, tokens)

    assert take_turn(second, tokens) == (cold(tokens, MLA), 640, True)


def test_a_model_that_we_cannot_serve_is_refused_with_our_reason():
    model = AutoModelForCausalLM.from_pretrained(WINDOWED, layer_types=["sliding_attention"] * 6)

    with pytest.raises(
        ValueError, match="cannot share this model's cache: it has no layer with full attention"
    ):
        Sessions(model, layer=None)


def test_control_altered_blocks_give_other_tokens(cluster, sessions):
    tokens = prompt("altered")
    take_turn(sessions[0], tokens)
    session = cluster.connect(2).cache(sessions[0].namespace).open("chat")
    session.append(*altered(session.resolve()), at=0, truncate=True)

    wrong, cached, _ = take_turn(sessions[1], tokens)

    assert cached == 640
    assert wrong != cold(tokens)


def test_two_versions_share_no_block(cluster, sessions):
    tokens = prompt("versions")
    take_turn(sessions[0], tokens)
    cluster.connect(1).publish("tiny", "2", TINY_RETRAINED)

    retrained = Sessions(load(cluster.connect(1), "tiny", "2"), sessions[1].layer)

    assert take_turn(retrained, tokens) == (cold(tokens, TINY_RETRAINED), 0, True)


def test_a_node_that_dies_during_a_turn_costs_only_the_cache(cluster, sessions):
    tokens = prompt("killed", 700)
    take_turn(sessions[0], tokens[:650])
    turn = sessions[1].restore("chat", tokens)
    cluster.kill(1)

    answer = generate(sessions[1].model, tokens, turn.cache)

    assert (answer, turn.cached_tokens, turn.save(answer)) == (cold(tokens), 640, False)
    assert take_turn(sessions[1], tokens) == (answer, 0, False)


def test_a_model_with_other_code_has_another_namespace(tmp_path):
    def sessions(code=None, label=None):
        folder = shutil.copytree(TINY, tempfile.mkdtemp(dir=tmp_path), dirs_exist_ok=True)
        config = json.loads((TINY / "config.json").read_text())
        config["auto_map"] = {"AutoModelForCausalLM": "own.Own"}
        Path(folder, "config.json").write_text(json.dumps(config))
        Path(folder, "own.py").write_text(
            f"import transformers\nclass Own(transformers.LlamaForCausalLM): {code}"
        )
        model = AutoModelForCausalLM.from_pretrained(folder, trust_remote_code=bool(code))
        return Sessions(model, None, label=label)

    def namespace(code=None):
        return sessions(code, "own").namespace

    with patch("transformers.dynamic_module_utils.HF_MODULES_CACHE", str(tmp_path)):
        assert namespace() != namespace("scale = 1") == namespace("scale = 1") != namespace("scale = 2")
        assert (sessions().is_named, sessions("pass").is_named) == (True, False)
