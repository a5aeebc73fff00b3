"""Envoy asks our endpoint picker where each request goes, in front of two engines."""

import json
import threading
import urllib.error
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from typing import NamedTuple

import pytest
import tensorkeel as tk
from harness.models import TINY
from harness.process import TIMEOUT_S, free_port, running, until
from harness.routers import Envoy, Picker, manager_of
from harness.vllm_server import Vllm, connector
from support import cluster_of, prompt


class Site(NamedTuple):
    cluster: tk.LocalCluster
    engines: list[Vllm]

    @property
    def cache(self):
        return self.cluster.connect(2).cache(self.engines[0].namespaces[0])

    @property
    def ports(self):
        return [engine.port for engine in self.engines]

    @property
    def nodes(self):
        return {port: f"host-{host}" for host, port in enumerate(self.ports)}

    def picker(self, port=None, **options):
        """Beside the third node, which has no engine."""
        return Picker(self.nodes, self.cluster.socket(2), port or free_port(), **options)

    @contextmanager
    def gateway(self, edit=lambda config: None, **options):
        with running(self.picker(**options)) as (picker,):
            until(lambda: "looking up sessions" in picker.log)
            with running(Envoy(self.engines, picker.port, edit)) as (envoy,):
                yield envoy, picker

    def begin(self, session, host):
        """Gives a session its first turn, without the picker's knowledge."""
        tokens = prompt(session)
        self.engines[host].generate(tokens, session, tokens=4)
        self.engines[host].wait_for_session(self.cluster.connect(host), session, 640)
        return tokens


@pytest.fixture(scope="module")
def site():
    with cluster_of(3) as cluster:
        cluster.connect(0).switch_policy("sessions", False)
        engines = (Vllm(TINY, cluster.socket(host), connector(timeout=5)) for host in range(2))
        with running(*engines) as engines:
            site = Site(cluster, engines)
            site.begin("first", 0)
            yield site


def ext_proc_of(config):
    return manager_of(config)["http_filters"][-2]["typed_config"]


def patient(config):
    """On a busy machine the picker may be late, and the request would go anywhere."""
    ext_proc_of(config).update(failure_mode_allow=False, message_timeout=f"{TIMEOUT_S}s")
    del config["static_resources"]["clusters"][1]["health_checks"]


def full_duplex(config):
    """As the Inference Extension's gateways do. The pick is read from the header."""
    patient(config)
    modes = {"request_header_mode": "SEND", "request_body_mode": "FULL_DUPLEX_STREAMED"}
    modes |= {"request_trailer_mode": "SEND"}
    modes |= {name.replace("request", "response"): mode for name, mode in modes.items()}
    ext_proc_of(config)["processing_mode"] = modes
    (policy,) = config["static_resources"]["clusters"][0]["load_balancing_policy"]["policies"]
    sources = [{"header": "x-gateway-destination-endpoint"}]
    policy["typed_extension_config"]["typed_config"]["override_host_sources"] = sources


def headers_only(config):
    patient(config)
    ext_proc_of(config)["processing_mode"]["request_body_mode"] = "NONE"


@contextmanager
def agents(envoy, name, count=6):
    """Agents take turns meanwhile, and none may fail. What it yields waits for the ports of more turns."""
    stop, turns = threading.Event(), [[] for _ in range(count)]

    def agent(number):
        tokens = []
        while not stop.is_set():
            tokens = tokens[: 0 if len(tokens) > 1500 else None] + prompt(None, 70)
            reply = envoy.generate(tokens, f"{name} {number}")
            assert len(reply.tokens) == 4
            tokens += reply.tokens
            turns[number].append(reply.port)

    def next_turns(count=3):
        # The turn that is under way was routed before now.
        starts = [len(ports) + 1 for ports in turns]
        for ports, start in zip(turns, starts, strict=True):
            until(lambda: any(it.done() for it in futures) or len(ports) >= start + count)  # noqa: B023
        return [set(ports[start : start + count]) for ports, start in zip(turns, starts, strict=True)]

    with ThreadPoolExecutor(count) as pool:
        futures = [pool.submit(agent, number) for number in range(count)]
        try:
            yield next_turns
        finally:
            stop.set()
            for future in futures:
                future.result()


@pytest.mark.parametrize("mode", [patient, full_duplex, headers_only])
def test_each_turn_goes_to_its_home_also_after_a_move(site, mode):
    with site.gateway(mode, stay_home=True) as (envoy, _):
        for source in range(2):
            session = f"{mode.__name__} {source}"
            tokens = site.begin(session, source)
            expected = site.engines[source].generate(tokens, session, tokens=4).tokens
            for _ in range(3):
                assert envoy.generate(tokens, session) == (expected, 640, site.ports[source])

            site.cache.move(session, f"host-{1 - source}")

            for _ in range(3):
                assert envoy.generate(tokens, session) == (expected, 640, site.ports[1 - source])


@pytest.mark.parametrize("mode", [patient, full_duplex])
def test_a_session_is_found_in_a_long_body_and_a_streamed_answer_arrives_whole(site, mode):
    tokens = site.begin(f"long {mode.__name__}", 1)
    body = {"model": "model", "prompt": tokens, "max_tokens": 20, "ignore_eos": True, "stream": True}
    body |= {"padding": "x" * (3 << 20), "session_id": f"long {mode.__name__}"}
    forged = {"x-gateway-destination-endpoint": f"127.0.0.1:{site.ports[0]}", "X-Session-ID": "first"}
    with site.gateway(mode) as (envoy, _), envoy.open("/v1/completions", body, forged) as response:
        *chunks, end = response.read().decode().strip().split("\n\n")

    assert response.headers["X-Engine"] == f"127.0.0.1:{site.ports[1]}"
    assert json.loads(chunks[-1].removeprefix("data: "))["choices"][0]["finish_reason"] == "length"
    assert end == "data: [DONE]"


def test_a_very_long_body_is_routed_too(site):
    with site.gateway(patient) as (envoy, _):
        for host in range(2):
            tokens = site.begin(f"huge {host}", host)
            assert envoy.generate(tokens, f"huge {host}", padding="x" * (12 << 20)).port == site.ports[host]


def test_sessions_go_by_prefix_or_home_unless_that_engine_is_much_busier(site):
    def ports(envoy, start):
        replies = []
        for _ in range(4):
            replies.append(envoy.generate(start + prompt(None, 40), f"new {prompt(None, 2)}"))
            # Long enough for the picker to hear that the request is over.
            threading.Event().wait(0.6)
        return {reply.port for reply in replies}

    with site.gateway(patient) as (envoy, _):
        assert ports(envoy, []) == set(site.ports)
        (familiar,) = ports(envoy, system := prompt("system"))

        busy, body = (
            site.engines[site.ports.index(familiar)],
            {"model": "model", "prompt": [1], "stream": True},
        )
        tokens = site.begin("crowded", site.ports.index(familiar))
        assert envoy.generate(tokens, "crowded").port == familiar
        with busy.open("/v1/completions", body | {"n": 30, "max_tokens": 2000, "ignore_eos": True}):
            until(lambda: busy.metric("num_requests_running") + busy.metric("num_requests_waiting") == 30)
            threading.Event().wait(1)
            assert ports(envoy, system) == set(site.ports) - {familiar}
            assert envoy.generate(tokens, "crowded")[1:] == (640, *set(site.ports) - {familiar})


@pytest.mark.parametrize("mode", [patient, full_duplex, headers_only])
def test_a_hint_brings_a_session_to_where_its_turn_will_go(site, mode):
    cache, session = site.cache, f"hinted {mode.__name__}"
    site.begin(session, 0)
    cache.fork(session, session := f"{session} on a host without an engine", 1).append(
        [b"key"], [bytes(1 << 20)]
    )

    def is_beside_an_engine():
        nodes = cache.costs(session)["nodes"]
        return any(cost["absent_bytes"] == 0 and node != "host-2" for node, cost in nodes.items())

    with site.gateway(mode) as (envoy, _):
        with envoy.open("/tensorkeel/hint", {"model": "model"}, {"X-Session-ID": session}) as response:
            assert response.status == 202
        until(is_beside_an_engine)


@pytest.mark.parametrize("allowed", [[1], []])
def test_the_gateways_subset_is_obeyed(site, allowed):
    def with_subset(config):
        patient(config)
        subset = {"x-gateway-destination-endpoint-subset": [f"127.0.0.1:{site.ports[at]}" for at in allowed]}
        setter = {"@type": "type.googleapis.com/envoy.extensions.filters.http.set_metadata.v3.Config"}
        setter["metadata"] = [{"metadata_namespace": "envoy.lb.subset_hint", "value": subset}]
        manager_of(config)["http_filters"].insert(0, {"name": "subset", "typed_config": setter})
        # Its own check of readiness would be refused too.
        health = {"match": {"path": "/health"}, "direct_response": {"status": 200}}
        off = {"@type": "type.googleapis.com/envoy.config.route.v3.FilterConfig", "disabled": True}
        health["typed_per_filter_config"] = {"envoy.filters.http.ext_proc": off}
        manager_of(config)["route_config"]["virtual_hosts"][0]["routes"].insert(0, health)

    tokens = site.begin(f"subset {allowed}", 0)
    with site.gateway(with_subset) as (envoy, _):
        if allowed:
            assert envoy.generate(tokens, f"subset {allowed}").port == site.ports[1]
        else:
            with pytest.raises(urllib.error.HTTPError, match="503"):
                envoy.generate(tokens, f"subset {allowed}")


def test_a_drained_host_gets_nothing_and_its_sessions_go_on_from_their_caches(site):
    client, tokens = site.cluster.connect(2), site.begin("drained", 0)
    with site.gateway(patient, stay_home=True) as (envoy, _), agents(envoy, "draining") as next_turns:
        before = next_turns()
        assert all(len(ports) == 1 for ports in before)
        assert set.union(*before) == set(site.ports)

        client.drain("host-0")
        try:
            until(lambda: client.remains("host-0")["drained"])
            until(lambda: set.union(*next_turns(1)) == {site.ports[1]})

            assert set.union(*next_turns()) == {site.ports[1]}
            assert envoy.generate(tokens, "drained")[1:] == (640, site.ports[1])
            assert {envoy.generate(prompt(None, 40)).port for _ in range(4)} == {site.ports[1]}
        finally:
            client.drain("host-0", undo=True)
        until(lambda: envoy.generate(prompt(None, 40)).port == site.ports[0])
        assert set.union(*next_turns()) == {site.ports[1]}


def test_a_drained_host_gets_nothing_by_default_however_busy_the_other_is(site):
    client, tokens = site.cluster.connect(2), site.begin("drained by default", 0)
    with site.gateway(patient) as (envoy, _), agents(envoy, "roaming") as next_turns:
        next_turns(1)
        client.drain("host-0")
        try:
            until(lambda: client.remains("host-0")["drained"])
            until(lambda: set.union(*next_turns()) == {site.ports[1]})

            assert set.union(*next_turns()) == {site.ports[1]}
            assert envoy.generate(tokens, "drained by default")[1:] == (640, site.ports[1])
        finally:
            client.drain("host-0", undo=True)
        until(lambda: envoy.generate(prompt(None, 40)).port == site.ports[0])


def test_the_endpoints_can_change_while_it_runs(site):
    with site.gateway(patient) as (envoy, picker):
        picker.list_engines({site.ports[1]: "host-1", free_port(): "host-0"})
        until(lambda: "an engine is down" in picker.log)

        assert {envoy.generate(prompt(None, 40), "first").port for _ in range(4)} == {site.ports[1]}


def test_no_request_fails_while_the_picker_hangs_dies_and_returns(site):
    tokens = site.begin("kept", 1)
    with site.gateway() as (envoy, picker), agents(envoy, "orphan") as next_turns:
        next_turns(1)
        picker.pause()
        next_turns()
        picker.stop()
        assert set.union(*next_turns()) == set(site.ports)

        with running(site.picker(picker.port, stay_home=True)) as (picker,):
            until(lambda: "looking up sessions" in picker.log and all(len(it) == 1 for it in next_turns()))
            assert envoy.generate(tokens, "kept")[1:] == (640, site.ports[1])
        next_turns(1)


def test_turns_stay_with_their_engines_while_the_layer_hangs_and_is_dead(site):
    with (
        site.gateway(patient, lookup_s=0.1, stay_home=True) as (envoy, picker),
        agents(envoy, "alone") as next_turns,
    ):
        before = next_turns()
        site.cluster.pause(2)
        assert next_turns() == before
        until(lambda: "picking without the layer" in picker.log)
        for host in range(3):
            site.cluster.kill(host)
        assert next_turns() == before

        for host in range(3):
            site.cluster.restart(host)
        site.cluster.wait_ready()
        until(lambda: picker.log.count("the layer answers") > 1)
        assert next_turns() == before


def test_no_request_fails_by_default_while_the_layer_hangs_and_is_dead(site):
    with site.gateway(patient, lookup_s=0.1) as (envoy, picker), agents(envoy, "adrift") as next_turns:
        next_turns(1)
        site.cluster.pause(2)
        next_turns(1)
        until(lambda: "picking without the layer" in picker.log)
        for host in range(3):
            site.cluster.kill(host)
        next_turns()

        answered = picker.log.count("the layer answers")
        for host in range(3):
            site.cluster.restart(host)
        site.cluster.wait_ready()
        until(lambda: picker.log.count("the layer answers") > answered)
        next_turns(1)


def test_no_request_fails_once_an_engine_has_died(site):
    """It comes last, since the engine stays dead."""
    with site.gateway(patient) as (envoy, _):
        assert {envoy.generate(prompt(None, 40), f"bereft {it}").port for it in range(6)} == set(site.ports)
        site.engines[0].stop()
        with agents(envoy, "bereft") as next_turns:
            assert set.union(*next_turns()) == {site.ports[1]}
