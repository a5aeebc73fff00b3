"""vllm-router's policy ``kv_aware`` follows what the nodes hold, by the engines' events alone."""

import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import NamedTuple

import msgspec
import pytest
import tensorkeel as tk
import zmq
from harness.models import TINY
from harness.process import free_port, running, until
from harness.routers import Events, VllmRouter
from harness.vllm_server import BLOCK_TOKENS, Vllm, connector
from support import is_isolated, prompt

pytestmark = pytest.mark.skipif(not is_isolated(), reason="events would be published on every address")

MEMORY_MIB = 32


class Indexer:
    """Replays all that an engine has published, and checks that the node's part is in order."""

    def __init__(self, port):
        self._socket = zmq.Context.instance().socket(zmq.DEALER)
        self._socket.connect(f"tcp://127.0.0.1:{port}")
        self.batches, self._children = 0, {}
        self.media = {"GPU": set(), "CPU": set(), "STORAGE": set()}

    def catch_up(self):
        self._socket.send_multipart([b"", self.batches.to_bytes(8)])
        while payload := self._socket.recv_multipart()[-1]:
            self.batches += 1
            for event in msgspec.msgpack.decode(payload)[1]:
                self._apply(event)

    def holds(self, tokens):
        """For each medium that has any, how many of the first tokens."""
        self.catch_up()
        keys = [None]
        for at in range(0, len(tokens), BLOCK_TOKENS):
            keys.append(self._children.get((keys[-1], *tokens[at : at + BLOCK_TOKENS]), b""))
        counts = {medium: len(held & set(keys)) * BLOCK_TOKENS for medium, held in self.media.items()}
        return {medium: count for medium, count in counts.items() if count}

    def _apply(self, event):
        if event["type"] == "AllBlocksCleared":
            self.media = {medium: set() for medium in self.media}
            return
        held, keys = self.media[event["medium"]], event["block_hashes"]
        if event["type"] == "BlockRemoved":
            held.difference_update(keys)
            return
        assert event["medium"] == "GPU" or not set(keys) & (self.media["CPU"] | self.media["STORAGE"])
        held.update(keys)
        for at, (parent, key) in enumerate(zip([event["parent_block_hash"], *keys], keys, strict=False)):
            self._children[parent, *event["token_ids"][at * BLOCK_TOKENS : (at + 1) * BLOCK_TOKENS]] = key


class Site(NamedTuple):
    cluster: tk.LocalCluster
    engines: list[Vllm]
    indexers: list[Indexer]
    router: VllmRouter

    @property
    def cache(self):
        return self.cluster.connect(2).cache(self.engines[0].namespaces[0])

    def comes_to(self, tokens, *held):
        until(lambda: [indexer.holds(tokens) for indexer in self.indexers] == list(held))

    def route(self, tokens, session=None):
        """Which engine the router gives a request to, and how many of its tokens were cached."""

        def counts():
            return [engine.metric("request_success_total") for engine in self.engines]

        # The router has a subscription of its own, which may lag behind what the test has seen.
        for engine, indexer in zip(self.engines, self.indexers, strict=True):
            until(lambda: self.router.batches_applied(engine) >= indexer.batches)  # noqa: B023
        before, reply = counts(), self.router.generate(tokens, session)
        until(lambda: counts() != before)
        return int(counts()[1] != before[1]), reply.cached_tokens

    def push_out(self, host):
        """Has the node evict all that it holds."""
        cache = self.cluster.connect(host).cache("filler")
        for name in map(str, range(MEMORY_MIB)):
            cache.open(name).append([name.encode()], [bytes(2 << 20)])
        cache.drop()


@pytest.fixture(scope="module")
def site():
    node_args = ["--spare-copies=never"]
    with tk.LocalCluster(
        3, f"{MEMORY_MIB}MiB", disk="1GiB", metadata_members=1, node_args=node_args
    ) as cluster:
        for host in range(3):
            cluster.connect(host).switch_policy("sessions", False)
            cluster.connect(host).switch_policy("memory", False)
        events = [Events(free_port(), free_port(), f"engine-{host}") for host in range(2)]
        environment = {"VLLM_KV_EVENTS_USE_INT_BLOCK_HASHES": 0}
        engines = [
            Vllm(TINY, cluster.socket(host), [*connector(), *source.flags], environment=environment)
            for host, source in enumerate(events)
        ]
        with running(*engines), running(VllmRouter(engines, events)) as (router,):
            site = Site(cluster, engines, [Indexer(source.replay_port) for source in events], router)

            def is_heard(host):
                probes = [prompt(None, 200) for _ in range(8)]
                for probe in probes:
                    engines[host].generate(probe, tokens=1)
                return all(site.route(probe)[0] == host for probe in probes)

            until(lambda: is_heard(0) and is_heard(1))
            yield site
            assert "rejected" not in router.log
            assert not any("routers will no longer hear" in engine.log for engine in engines)


def test_the_router_follows_a_session_to_an_idle_engine_that_has_never_seen_it(site):
    # By chance it would be right once in a thousand runs.
    for number in range(10):
        tokens, session, source = prompt(f"moved {number}"), f"moved {number}", number % 2
        site.engines[source].generate(tokens, session, tokens=4)
        until(lambda: site.indexers[source].holds(tokens) == {"GPU": 640, "CPU": 640})  # noqa: B023
        assert site.route(tokens, session) == (source, 640)

        site.cache.move(session, f"host-{1 - source}")

        site.comes_to(tokens, *[{"STORAGE": 640}, {"CPU": 640}][:: -1 if source else 1])
        assert site.route(tokens + prompt(None, 50), session) == (1 - source, 640)
        assert site.cache.home(session) == f"host-{1 - source}"
        site.cache.free(session)


def test_events_follow_a_session_to_disk_and_back_and_to_its_end(site):
    tokens, client = prompt("evicted"), site.cluster.connect(0)
    site.engines[0].generate(tokens, "evicted", tokens=4)
    site.comes_to(tokens, {"GPU": 640, "CPU": 640}, {})
    site.engines[0].forget()
    # vLLM publishes that only with its next step.
    site.engines[0].generate(prompt(None, 8), tokens=1)
    site.comes_to(tokens, {"CPU": 640}, {})
    until(lambda: client.status()["disk"]["queued_bytes"] == 0)

    site.push_out(0)
    site.comes_to(tokens, {"STORAGE": 640}, {})
    assert site.route(tokens, "evicted") == (0, 640)
    site.comes_to(tokens, {"GPU": 640, "CPU": 640}, {})

    site.cache.free("evicted")
    site.comes_to(tokens, {}, {})


def test_the_engines_own_copy_counts_again_once_its_session_is_back_and_while_its_node_is_down(site):
    tokens = prompt("returned")
    site.engines[1].generate(tokens, "returned", tokens=4)
    site.comes_to(tokens, {}, {"GPU": 640, "CPU": 640})
    site.cache.move("returned", "host-0")
    site.comes_to(tokens, {"CPU": 640}, {"STORAGE": 640})

    site.cache.move("returned", "host-1")
    site.comes_to(tokens, {"STORAGE": 640}, {"GPU": 640, "CPU": 640})
    assert site.route(tokens, "returned") == (1, 640)

    site.cluster.kill(1)
    site.comes_to(tokens, {"STORAGE": 640}, {"GPU": 640})
    site.cluster.restart(1)
    site.cluster.wait_ready()


def test_a_salted_session_is_not_announced(site):
    salted, plain = prompt("salted"), prompt("plain")
    for tokens, session, salt in ((salted, "salted", "secret"), (plain, "plain", None)):
        site.engines[0].generate(tokens, session, tokens=4, cache_salt=salt)
        site.engines[0].wait_for_session(site.cluster.connect(0), session, 640)
        site.cache.move(session, "host-1")

    site.comes_to(plain, {"STORAGE": 640}, {"CPU": 640})
    assert site.indexers[1].holds(salted) == {}


def test_after_moves_and_a_restart_under_load_no_block_is_unannounced_and_none_stays_announced(site):
    stop, turns = threading.Event(), [0] * 6

    def agent(number):
        tokens, name = [], f"agent {number}"
        while not stop.is_set():
            if len(tokens) > 1500:
                # Under the same name it would be a branch, which no move takes along.
                tokens, name = [], f"agent {number} from turn {turns[number]}"
            tokens += prompt(None, 200)
            tokens += site.router.generate(tokens, name).tokens
            turns[number] += 1
            with suppress(tk.Error):
                site.cache.move(name, f"host-{turns[number] // 2 % 2}", timeout=5)
        return tokens, name

    def let_each_take(count):
        enough = [taken + count for taken in turns]
        until(lambda: any(it.done() for it in agents) or all(map(int.__ge__, turns, enough)))

    with ThreadPoolExecutor(len(turns)) as pool:
        agents = [pool.submit(agent, number) for number in range(len(turns))]
        try:
            let_each_take(4)
            site.cluster.kill(1)
            until(lambda: site.indexers[1].catch_up() or not site.indexers[1].media["CPU"])
            site.cluster.restart(1)
            let_each_take(10)
        finally:
            stop.set()

    # Whatever the restart has cost a session, one more turn makes all of it known at its home.
    for number, (tokens, name) in enumerate(agent.result() for agent in agents):
        site.engines[number % 2].generate(tokens, name, tokens=1)
        whole = len(tokens) // BLOCK_TOKENS * BLOCK_TOKENS
        until(lambda: site.indexers[number % 2].holds(tokens).get("CPU") == whole)  # noqa: B023
        site.cache.move(name, f"host-{1 - number % 2}")
        until(lambda: site.indexers[1 - number % 2].holds(tokens).get("CPU") == whole)  # noqa: B023
        site.cache.free(name)

    for host, indexer in enumerate(site.indexers):
        site.cluster.connect(host).cache(site.cache.namespace).drop()
        until(lambda: indexer.catch_up() or not indexer.media["CPU"] | indexer.media["STORAGE"])  # noqa: B023
