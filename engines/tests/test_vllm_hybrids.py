"""Models with sliding windows, linear attention or Mamba, against vLLM alone.

The last two run only in bfloat16 here, where the cuts of a prefill decide tokens. So vLLM alone is given the
same earlier turns.
"""

import re
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest
from harness.models import LINEAR, MAMBA, WINDOWED
from harness.process import running, until
from harness.vllm_server import MAMBA_FLAGS, Vllm, connector
from recording import calls
from support import altered, cluster_of, prompt

FAMILIES = {
    # The model, its flags, and the pages of a checkpoint.
    "windowed": (WINDOWED, ["--max-num-batched-tokens", 256], 2 * 4),
    "linear": (LINEAR, [], 1),
    "mamba": (MAMBA, MAMBA_FLAGS, 1),
}
HASH_BYTES = 32


@pytest.fixture(scope="module", params=FAMILIES)
def site(request):
    model, flags, checkpoint_pages = FAMILIES[request.param]
    flags, sizes = ["--enable-prefix-caching", *flags], {"max_tokens": 1600, "cache_bytes": 16 << 20}
    with cluster_of(3) as cluster:
        ours = [*flags, *connector(module="recording")]
        engines = [Vllm(model, cluster.socket(host), ours, **sizes) for host in (0, 1)]
        with running(Vllm(model, flags=flags, **sizes), *engines) as (cold, first, second):
            # vLLM fits its blocks to the size of a state, which is not the same on every processor.
            block = int(re.search(r"/b(\d+)/", first.namespaces[0])[1])
            yield SimpleNamespace(
                family=request.param,
                last_boundary=1088 // block * block,  # of a prompt of about 1,100 tokens
                checkpoint_pages=checkpoint_pages,
                cache=cluster.connect(2).cache(first.namespaces[0]),
                node=cluster.connect(1),
                **{"cold": cold, "first": first, "second": second},
            )


def take_turn(engine, tokens, session=None, **options):
    answer = engine.generate(tokens, session, **options)
    engine.forget()
    return answer.tokens, answer.cached_tokens


def put_by_first_engine(site, tokens, session=None):
    """The keys of each call."""
    earlier = len(calls(site.first, "put"))
    take_turn(site.first, tokens, session)
    return [put.keys for put in calls(site.first, "put")[earlier:]]


def test_the_engine_has_as_much_room_as_without_us(site):
    ours, theirs = (re.findall(r"KV cache size: (\S+) tokens", one.log) for one in (site.first, site.cold))

    assert ours == theirs != []


@pytest.mark.parametrize("session", [None, "chat"])
def test_each_turn_on_another_host_has_as_much_cached_as_vllm_alone_would(site, session):
    history, hits = prompt(f"chat {session}", 600), []
    for turn, engine in enumerate([site.first, site.second, site.first]):
        alone = site.cold.generate(history)

        assert take_turn(engine, history, session) == (alone.tokens, alone.cached_tokens)
        hits.append(alone.cached_tokens)
        history += alone.tokens + prompt(f"turn {turn}", 475)
    assert hits[0] == 0 < hits[1] < hits[2]


def test_an_agent_and_its_sub_agent_under_one_name_each_have_as_much_cached_as_alone(site):
    histories, hits = [prompt("agent", 600), prompt("sub-agent", 550)], []
    for turn, engine in enumerate([site.first, site.second, site.first]):
        for history in histories:
            alone = site.cold.generate(history)

            assert take_turn(engine, history, "family") == (alone.tokens, alone.cached_tokens)
            hits.append(alone.cached_tokens)
            history += alone.tokens + prompt(f"turn {turn}", 475)
    assert all(hits[2:])


def test_a_second_host_gives_the_tokens_of_a_cold_run_and_fetches_one_checkpoint(site):
    tokens = prompt("cold", 1500)
    cold, _ = take_turn(site.cold, tokens)
    puts = put_by_first_engine(site, tokens)
    before = site.node.status()["fetched_bytes"]

    generated, cached = take_turn(site.second, tokens)

    assert generated == cold
    assert cached > 1000
    fetched = site.node.status()["fetched_bytes"] - before
    assert sum(len(key) > HASH_BYTES for keys in puts for key in keys) == site.checkpoint_pages
    assert 0 < fetched <= sum(len(block.data) for keys in puts for block in site.cache.resolve(keys))


def test_a_move_takes_the_latest_checkpoint_along(site):
    history = prompt("moved", 600)
    for turn in range(2):
        history += take_turn(site.first, history, "moved")[0] + prompt(f"turn {turn}", 475)
    site.cache.move("moved", to="host-1")
    before = site.node.status()["fetched_bytes"]

    _, cached = take_turn(site.second, history, "moved")

    assert cached == site.last_boundary
    assert site.node.status()["fetched_bytes"] == before


def test_a_free_removes_the_checkpoints_of_its_session(site):
    puts = put_by_first_engine(site, prompt("freed", 600), "freed")
    assert [site.cache.prefix_len(keys) for keys in puts] == list(map(len, puts)) != []

    site.cache.free("freed")

    until(lambda: not any(map(site.cache.prefix_len, puts)))


def test_a_hit_goes_on_from_what_the_engine_still_has_itself(site):
    tokens = prompt("partly", 1150)
    # The two windows overlap.
    own = 1080 if site.family == "windowed" else 600
    for engine in (site.cold, site.second, site.first):
        engine.generate(tokens[:own], tokens=1)
    alone, _ = take_turn(site.cold, tokens)
    take_turn(site.first, tokens)

    generated, cached = take_turn(site.second, tokens)

    assert generated == alone
    assert cached > own


def test_a_rewind_finds_the_nearest_earlier_checkpoint(site):
    tokens = prompt("rewind", 1500)
    edited = tokens[:1400] + prompt("the edit", 10)
    for length in (600, 1100, 1500):
        take_turn(site.first, tokens[:length], "rewind")
        site.cold.generate(tokens[:length])
    alone, _ = take_turn(site.cold, edited)

    assert take_turn(site.second, edited, "rewind") == (alone, site.last_boundary)


def test_control_an_altered_checkpoint_gives_other_tokens_and_a_lost_one_a_miss(site):
    tokens = prompt("altered", 1100)
    cold, _ = take_turn(site.cold, tokens)
    puts = put_by_first_engine(site, tokens)
    keys = [key for some in puts for key in some if len(key) == HASH_BYTES]
    buffers = [bytes(block.data) for block in site.cache.resolve(keys)]
    wrong = [altered(site.cache.resolve(some)) for some in puts if len(some[0]) > HASH_BYTES]

    def turn_with(checkpoint):
        site.cache.drop()
        for chain in [(keys, buffers), *checkpoint]:
            site.cache.put(*chain)
        return take_turn(site.second, tokens)

    assert turn_with([]) == (cold, 0)
    generated, cached = turn_with(wrong)
    assert cached == site.last_boundary
    assert generated != cold


def test_a_decoder_waits_for_the_checkpoint_of_a_prefill(site):
    tokens = prompt("handed over", 1100)
    cold, _ = take_turn(site.cold, tokens)

    with ThreadPoolExecutor() as pool:
        decoding = pool.submit(take_turn, site.second, tokens, kv_transfer_params={"do_remote_prefill": True})
        site.first.generate(tokens, tokens=1)

        assert decoding.result() == (cold, site.last_boundary)


def test_a_crowd_that_is_preempted_gets_the_right_tokens_and_saves_the_right_checkpoints(site):
    if site.family != "windowed":
        pytest.skip("in bfloat16 the size of a batch decides tokens")
    prompts = [prompt(f"crowd {index}", 200) for index in range(20)]

    def crowd(engine, tokens):
        with ThreadPoolExecutor(len(prompts)) as pool:
            answers = list(pool.map(lambda one: engine.generate(one, tokens=tokens), prompts))
        engine.forget()
        return [answer.tokens for answer in answers], [answer.cached_tokens for answer in answers]

    expected, _ = crowd(site.cold, 130)

    assert crowd(site.second, 130)[0] == expected
    assert site.second.metric("num_preemptions_total") > 0
    assert crowd(site.first, 10) == ([tokens[:10] for tokens in expected], [192] * len(prompts))
