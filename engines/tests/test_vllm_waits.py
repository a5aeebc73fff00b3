"""No request waits long for the scheduler's half of the connector, whatever the others wait for."""

from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest
from tensorkeel.engines.vllm import connector, scheduler
from tensorkeel.engines.vllm.messages import Checked, Found, Load, Orders, Reports
from tensorkeel.engines.vllm.worker import Peers, Worker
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
        **{"num_preemptions": 0, "skip_reading_prefix_cache": False, "resumable": False},
        **dict.fromkeys(("session_id", "lora_request", "mm_features", "cache_salt", "trace_headers")),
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


def hear(engine, reports=None, **ends):
    engine.update_connector_output(KVConnectorOutput(kv_connector_worker_meta=reports, **ends))


@pytest.mark.parametrize("blocks", [0, 1], ids=["in vain", "slowly"])
def test_requests_wait_for_their_finds_to_begin_unless_one_ahead_has_stalled(clock, blocks):
    engine, crowd = connect(), [request(f"request {index}") for index in range(96)]
    _, finds = step(engine, crowd)
    clock.now += 10 * TIMEOUT_S
    assert step(engine, crowd) == ([None] * 96, [])

    hear(engine, Reports([Found(finds[0].ticket, blocks, blocks, True)]))

    assert step(engine, crowd)[0] == [32 * blocks] + [None] * 23 + [None if blocks else 0] * 72


def test_a_decoder_that_has_had_no_place_within_the_timeout_stops_waiting_for_its_prefiller(clock):
    engine, crowd = connect(), [request(f"request {index}", DECODE) for index in range(96)]
    assert step(engine, crowd)[0] == [None] * 96

    clock.now += TIMEOUT_S + 1

    assert [find.handed_over for find in step(engine, crowd)[1]] == [False] * 16


def test_a_request_that_needs_no_fetch_waits_for_none():
    engine, crowd, new = connect(), [request(f"request {index}") for index in range(24)], request("new")
    _, finds = step(engine, crowd)
    hear(engine, Reports([Found(it.ticket, 0, 0, True, must_fetch=True) for it in finds if not it.may_fetch]))

    _, [find] = step(engine, [*crowd, new])
    hear(engine, Reports([Found(find.ticket, 0, 0, True)]))

    assert step(engine, [*crowd, new]) == ([None] * 24 + [0], [])


@pytest.mark.parametrize(("common", "blocks", "waits"), [(9, 10, True), (2, 10, False), (2, 2, False)])
def test_a_request_waits_for_anothers_load_only_if_that_is_mostly_its_own(common, blocks, waits):
    engine, first, second = connect(), request("first"), request("second")
    first.block_hashes = [b"%d" % at for at in range(10)]
    second.block_hashes = [*first.block_hashes[:common], *[b"own"] * (blocks - common)]
    _, finds = step(engine, [first, second])
    hear(engine, Reports([Found(it.ticket, len(it.keys), len(it.keys), True) for it in finds]))
    step(engine, [first])
    engine._scheduler.allocated(first, [list(range(10))], 320)

    assert step(engine, [second])[0] == [None if waits else 32 * blocks]
    hear(engine, finished_recving={"first"})
    assert step(engine, [second])[0] == [32 * blocks]


@pytest.mark.parametrize("places", [(7, 7), (7, 8)])
def test_a_load_that_ranks_have_checked_in_shares_fails_unless_they_have_read_the_same_copy(places):
    engine, one = connect(ranks=2), request("one")
    engine._follower = MagicMock()
    _, [find] = step(engine, [one])
    hear(engine, Reports([Found(find.ticket, 1, 1, True)] * 2))
    assert step(engine, [one])[0] == [32]
    engine._scheduler.allocated(one, [[5, 6]], 32)

    hear(engine, Reports(checked=[Checked("one", "host", it) for it in places]), finished_recving={"one"})

    failed = [call.args for call in engine._follower.scheduler._handle_failed_recving.mock_calls]
    assert failed == ([] if places == (7, 7) else [({"one"},)])


def test_replicas_tell_their_versions_also_when_each_checks_all(monkeypatch):
    monkeypatch.setattr("tensorkeel.places", len)

    def told(*batches):
        held = MagicMock()
        held.batches.return_value = [[SimpleNamespace(version=it) for it in batch] for batch in batches]
        worker = Worker(
            MagicMock(), "", connector.Groups(32), MagicMock(), True, bool, Peers("a", (0, 2), "b")
        )
        worker._load(Load(0, "one", 0, [5, 6], {}, is_retry=True), held, None)
        worker.close()
        return worker.reports().checked

    assert told([b"1", b"2"]) == told([b"1"], [b"2"]) != told([b"1", b"3"])


def test_no_memory_is_registered_before_the_first_request():
    layer, pages = MagicMock(), MagicMock()
    worker = Worker(layer, "", connector.Groups(32), pages, True, bool, Peers())
    worker._finder = MagicMock()
    (arena,) = pages.follow.call_args.args
    assert arena() is None

    worker.start(Orders(finds=[MagicMock(lora=None)]))
    worker.close()

    assert arena() is layer.arena


def test_ranks_that_each_have_a_scheduler_are_refused():
    connect("external_launcher", ranks=1)

    with pytest.raises(ValueError, match="tensorkeel cannot share the cache under the external launcher"):
        connect("external_launcher", ranks=2)


@pytest.mark.parametrize("order", [("sending", "recving"), ("recving", "sending")])
def test_only_the_end_of_our_load_frees_the_pages_of_a_request_that_ended_during_it(order):
    engine, loading, computing = connect(), MagicMock(request_id="loading"), MagicMock(request_id="computing")
    engine._scheduler = MagicMock(**{"end_loads.return_value": set()})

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
        engine._greet(list(map(connector.Greeting, namespaces)))
        return engine

    monkeypatch.setattr(connector, "logger", logger := MagicMock())
    _, told = started(theirs).request_finished(request("prefill", {"do_remote_decode": True}), [])
    decoder, decode = started(["a", "b"]), request("decode", told | DECODE)

    decoder.on_new_request(decode)
    _, [find] = step(decoder, [decode])

    is_same = theirs == ["a", "b"]
    assert (find.handed_over, logger.warning_once.called) == (is_same, not is_same)


def test_a_find_leaves_once_on_arrival_and_ends_if_vllm_never_queues_its_request(clock):
    engine, taken, refused = connect(), request("taken"), request("refused")
    engine._scheduler.lines = lines = MagicMock(**{"answers.return_value": []})
    engine.on_arrival(taken)
    engine.on_arrival(refused)
    finds = [call.args[0] for call in lines.send.call_args_list]

    engine.on_new_request(taken)
    clock.now += TIMEOUT_S + 1
    orders = engine.build_connector_meta(SimpleNamespace(num_scheduled_tokens={}))

    assert [list(find.keys) for find in finds] == [[b"taken"], [b"refused"]]
    assert (lines.send.call_count, orders.finds, orders.ended) == (2, [], [finds[1].ticket])


def test_a_decoder_does_not_wait_for_another_connectors_prefiller():
    _, [find] = step(connect(), [request("decode", DECODE | {"remote_engine_id": "nixl"})])

    assert not find.handed_over
