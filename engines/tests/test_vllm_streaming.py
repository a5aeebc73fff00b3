"""Blocks go to vLLM's pages while others are still on a slow link, and some of those never arrive."""

import re
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest
import tensorkeel as tk
from harness.models import TINY, WINDOWED
from harness.process import running, until
from harness.vllm_server import BLOCK_TOKENS, Vllm, connector
from support import prompt

# The first 4 MiB or so arrive together. The hybrid has twice that, and the dense model four times.
TOKENS = 3980
CACHED = TOKENS // BLOCK_TOKENS * BLOCK_TOKENS
FLAGS = ["--enable-prefix-caching", "--max-num-batched-tokens", 128]


@pytest.fixture(scope="module", params=[TINY, WINDOWED], ids=["dense", "hybrid"])
def site(request):
    # Blocks arrive chunk by chunk, and these short prompts must have several.
    model, arguments = request.param, ["--spare-copies=never", "--chunk-size=512KiB"]
    rate = "3MiB" if model == TINY else "1536KiB"
    watched = [*FLAGS, *connector("Watched", "faulty_connectors")]
    with (
        tk.LocalCluster(4, "512MiB", link_rate=rate, metadata_members=1, node_args=arguments) as cluster,
        running(
            Vllm(model, cluster.socket(0), [*FLAGS, *connector()], max_tokens=4096),
            Vllm(model, cluster.socket(1), watched, max_tokens=4096),
        ) as (first, second),
    ):
        yield SimpleNamespace(cluster=cluster, first=first, second=second, is_dense=model == TINY)


def first_turn(site, tokens, session):
    answer = site.first.generate(tokens, session)
    site.first.forget()
    return answer.tokens


def copies(site):
    return list(map(int, re.findall(r"copied (\d+) blocks", site.second.log)))


def blocks_to_come(site):
    """For the load that has copied last."""
    return int(re.findall(r"and (\d+) are to come", site.second.log)[-1])


@pytest.mark.parametrize("session", [None, "chat"])
def test_blocks_are_copied_as_they_arrive_and_each_once(site, session):
    tokens = prompt(f"streamed {session}", TOKENS)
    expected, earlier = first_turn(site, tokens, session), len(copies(site))

    answer = site.second.generate(tokens, session)

    assert (answer.tokens, answer.cached_tokens) == (expected, CACHED)
    # A hybrid's checkpoint comes last, with one copy for each group.
    sizes = copies(site)[earlier : None if site.is_dense else -2]
    assert len(sizes) > 1
    assert sum(sizes) == CACHED // BLOCK_TOKENS


def test_a_prompt_that_parts_from_its_session_is_promised_only_what_they_share(site):
    if not site.is_dense:
        pytest.skip("no checkpoint lies in the middle of a prompt")
    tokens = prompt("parting", TOKENS)
    edited = tokens[:3700] + prompt("the edit", 200)
    first_turn(site, tokens, "parting")
    expected = site.first.generate(edited, cache_salt="cold").tokens
    failures = site.second.log.count("a transfer failed")

    answer = site.second.generate(edited, "parting")

    assert (answer.tokens, answer.cached_tokens) == (expected, 3680)
    assert site.second.log.count("a transfer failed") == failures


@pytest.mark.parametrize("victim", [0, 1], ids=["the source", "its own node"])
@pytest.mark.parametrize("session", [None, "dying"])
def test_blocks_that_were_promised_and_never_arrive_are_computed(site, session, victim):
    tokens, session = prompt(f"dying {session} {victim}", TOKENS), session and f"{session} {victim}"
    expected, earlier = first_turn(site, tokens, session), len(copies(site))
    failures = site.second.log.count("a transfer failed")

    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(site.second.generate, tokens, session)
        until(lambda: len(copies(site)) > earlier)
        site.cluster.kill(victim)
        answer = waiting.result()
    site.second.forget()
    site.cluster.restart(victim)
    site.cluster.wait_ready()

    assert site.second.log.count("a transfer failed") == failures + 1
    assert answer.tokens == expected
    assert answer.cached_tokens < CACHED
    # What had arrived is used all the same, and what was saved after it is right.
    assert (answer.cached_tokens > 0) == (site.is_dense and victim == 0)
    engine = [site.first, site.second][victim]
    until(lambda: uses_its_node(engine))
    again = site.second.generate(tokens, session)
    assert again.tokens == expected
    assert victim == 1 or again.cached_tokens == CACHED


def test_sessions_that_land_at_once_all_hit(site):
    if not site.is_dense:
        pytest.skip("one model is enough")
    names = [f"burst {index}" for index in range(28)]

    def crowd(engine):
        with ThreadPoolExecutor(len(names)) as pool:
            answers = list(pool.map(lambda name: engine.generate(prompt(name, 400), name, 1), names))
        engine.forget()
        return [(answer.tokens, answer.cached_tokens) for answer in answers]

    expected = [(tokens, 384) for tokens, _ in crowd(site.first)]

    assert crowd(site.second) == expected


def test_a_crowd_whose_source_dies_half_way_gets_the_right_tokens_and_saves_the_right_blocks(site):
    if not site.is_dense:
        pytest.skip("its prompts would have to be twice as long")
    # More than are looked up at once, and than the engine has pages for.
    prompts = [prompt(f"crowd {index}", 1930) for index in range(20)]
    sessions = [f"crowd {index}" if index % 2 else None for index in range(len(prompts))]

    def crowd(engine):
        with ThreadPoolExecutor(len(prompts)) as pool:
            answers = list(pool.map(engine.generate, prompts, sessions))
        engine.forget()
        return answers

    expected = [answer.tokens for answer in crowd(site.first)]
    earlier, failures = len(copies(site)), site.second.log.count("a transfer failed")
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(crowd, site.second)
        # Between two loads nothing is promised, and so nothing could fail. Each has 60 blocks.
        until(lambda: len(copies(site)) > earlier + 3 and blocks_to_come(site) >= 40)
        site.cluster.kill(0)
        assert [answer.tokens for answer in waiting.result()] == expected
    assert site.second.log.count("a transfer failed") > failures
    site.cluster.restart(0)
    site.cluster.wait_ready()

    again = crowd(site.second)
    assert [answer.tokens for answer in again] == expected
    assert [answer.cached_tokens for answer in again] == [1920] * len(prompts)


def uses_its_node(engine):
    tokens = prompt(None, 40)
    engine.generate(tokens, tokens=1)
    engine.forget()
    return engine.generate(tokens, tokens=1).cached_tokens > 0
