"""Models and conversations in transformers."""

import pytest
import torch
from harness.models import LINEAR, MAMBA, TINY, TINY_RETRAINED, WINDOWED
from harness.process import TIMEOUT_S
from launches import Launches
from support import altered, cluster_of, prompt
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


@pytest.mark.parametrize("folder", [WINDOWED, LINEAR, MAMBA], ids=lambda folder: folder.name)
def test_a_hybrid_is_refused_with_our_reason(folder):
    with pytest.raises(ValueError, match="every layer has full attention"):
        Sessions(AutoModelForCausalLM.from_pretrained(folder), layer=None)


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
