"""No request waits long for the scheduler's half of the connector, whatever the others wait for."""

from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest
from tensorkeel.engines.vllm import connector, scheduler
from vllm.config import KVTransferConfig
from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorRole
from vllm.v1.outputs import KVConnectorOutput

TIMEOUT_S = 5
DECODE = {"do_remote_prefill": True}


def connect(backend="mp", ranks=1):
    options = {"kv_connector": "TensorkeelConnector", "kv_role": "kv_both"}
    config = SimpleNamespace(
        kv_transfer_config=KVTransferConfig(**options, kv_connector_extra_config={"timeout": TIMEOUT_S}),
        cache_config=SimpleNamespace(enable_prefix_caching=True),
        parallel_config=SimpleNamespace(distributed_executor_backend=backend, world_size=ranks),
        kv_events_config=None,
        aux_output_config=SimpleNamespace(enabled=False),
    )
    made = connector.TensorkeelConnector(config, KVConnectorRole.SCHEDULER, None)
    made.bind_kv_cache_manager(SimpleNamespace(block_pool=None))
    return made


@pytest.fixture(autouse=True)
def clock(monkeypatch):
    clock = SimpleNamespace(now=0.0, monotonic=lambda: clock.now)
    monkeypatch.setattr(scheduler, "time", clock, raising=False)
    monkeypatch.setattr(connector.Groups, "of", lambda *_: connector.Groups(32))
    return clock


def request(name, params=None):
    return SimpleNamespace(
        **{
            "request_id": name,
            "kv_transfer_params": params,
            "block_hashes": [name.encode()],
            "num_tokens": 40,
        },
        **{"num_preemptions": 0, "skip_reading_prefix_cache": False},
        **dict.fromkeys(("session_id", "lora_request", "mm_features", "cache_salt")),
    )


def step(engine, requests):
    """What vLLM is told of each request, and the finds that the workers are given."""
    answers = [engine.get_num_new_matched_tokens(one, 0)[0] for one in requests]
    return answers, engine.build_connector_meta(SimpleNamespace(num_scheduled_tokens={})).finds


def test_requests_that_wait_for_a_prefiller_leave_room_for_others():
    crowd = [request(f"decode {index}", DECODE) for index in range(96)]

    _, finds = step(connect(), [*crowd, request("ordinary")])

    assert [list(find.keys) for find in finds if not find.handed_over] == [[b"ordinary"]]
    assert any(find.handed_over for find in finds)


@pytest.mark.parametrize("params", [None, DECODE], ids=["ordinary", "decode"])
def test_a_request_whose_find_cannot_begin_within_the_timeout_is_computed(clock, params):
    engine, crowd = connect(), [request(f"request {index}", params) for index in range(96)]
    assert step(engine, crowd)[0] == [None] * 96

    clock.now += TIMEOUT_S + 1
    answers, finds = step(engine, crowd)

    assert answers == [None] * 16 + [0] * 80
    assert not any(find.handed_over for find in finds)


def test_ranks_that_each_have_a_scheduler_are_refused():
    connect("external_launcher", ranks=1)

    with pytest.raises(ValueError, match="tensorkeel cannot share the cache under the external launcher"):
        connect("external_launcher", ranks=2)


@pytest.mark.parametrize("order", [("sending", "recving"), ("recving", "sending")])
def test_only_the_end_of_our_load_frees_the_pages_of_a_request_that_ended_during_it(order):
    engine, loading, computing = connect(), MagicMock(request_id="loading"), MagicMock(request_id="computing")
    engine._scheduler = MagicMock()

    def freed_by(report, names):
        output = KVConnectorOutput(**{f"finished_{report}": set(names)})
        engine.update_connector_output(output)
        return getattr(output, f"finished_{report}")

    engine.update_state_after_alloc(loading, MagicMock(), 32)
    engine.update_state_after_alloc(computing, MagicMock(), 32)
    freed_by("recving", ["computing"])
    for one in (loading, computing):
        engine.request_finished(one, [])

    # Another child of a MultiConnector, such as LMCache's, reports every request that has ended.
    reports = {"sending": ["loading", "computing"], "recving": ["loading"]}
    freed = {report: freed_by(report, reports[report]) for report in order}

    assert freed == {"sending": {"computing"}, "recving": {"loading"}}


@pytest.mark.parametrize("theirs", [["a", "b"], ["a", "c"], ["a"]], ids=["same", "other rank", "fewer ranks"])
def test_a_decoder_waits_only_for_a_prefiller_of_its_own_namespace(theirs, monkeypatch):
    def started(namespaces):
        engine = connect(ranks=len(namespaces))
        greetings = {(0, rank): connector.Greeting(name) for rank, name in enumerate(namespaces)}
        engine.set_xfer_handshake_metadata_pp_aware(greetings)
        return engine

    monkeypatch.setattr(connector, "logger", logger := MagicMock())
    _, told = started(theirs).request_finished(request("prefill", {"do_remote_decode": True}), [])
    decoder, decode = started(["a", "b"]), request("decode", told | DECODE)

    decoder.on_new_request(decode)
    _, [find] = step(decoder, [decode])

    is_same = theirs == ["a", "b"]
    assert (find.handed_over, logger.warning_once.called) == (is_same, not is_same)


def test_a_decoder_that_was_given_another_connectors_greetings_waits():
    decoder = connect()
    decoder.set_xfer_handshake_metadata_pp_aware({(0, 0): object()})

    _, [find] = step(decoder, [request("decode", DECODE | {scheduler.NAMESPACE_PARAM: "any"})])

    assert find.handed_over


def test_a_decoder_does_not_wait_for_another_connectors_prefiller():
    _, [find] = step(connect(), [request("decode", DECODE | {"remote_engine_id": "nixl"})])

    assert not find.handed_over
