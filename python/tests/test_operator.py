"""Listings, retention, quotas, drains and a policy of one's own."""

import threading
from collections.abc import Iterator

import pytest
import tensorkeel as tk
from support import KIB, fresh, holds, until


def test_sessions_are_listed_pinned_expired_and_dropped(cache: tk.Cache, remote: tk.Cache) -> None:
    for name in ("brief", "kept"):
        cache.open(name).append(*fresh(2, KIB))
    remote.pin("kept")
    remote.expire("brief", 0.1)
    until(lambda: len(remote.sessions()) == 1)

    [kept] = remote.sessions()
    assert (kept["home"], kept["bytes"], kept["retention"]) == ("host-0", 2 * KIB, "pinned")
    with pytest.raises(tk.Miss):
        remote.pin("brief")
    with pytest.raises(ValueError, match="lifetime"):
        remote.expire("kept", -1)
    assert (remote.drop(), cache.sessions()) == (1, [])


def test_a_quota_refuses_what_cannot_fit(client: tk.Client, cache: tk.Cache) -> None:
    cache.set_quota(4 * KIB)
    with pytest.raises(tk.Full):
        cache.open("agent").append(*fresh(5, KIB))
    assert 4 * KIB in [namespace["quota_bytes"] for namespace in client.namespaces()]

    cache.set_quota(None)
    cache.open("agent").append(*fresh(5, KIB))


def test_a_drained_host_is_not_missed(small_cluster: tk.LocalCluster) -> None:
    blocks, operator = fresh(3), small_cluster.connect(1)
    small_cluster.connect(0).cache("model").open("agent").append(*blocks)

    operator.drain("host-0")
    until(lambda: operator.remains("host-0")["drained"])
    small_cluster.kill(0)

    assert holds(operator.cache("model").read("agent"), blocks)


def test_a_policy_in_python_sees_the_load_and_moves_a_session(small_cluster: tk.LocalCluster) -> None:
    def keep_host_0_free(load: tk.policy.Load) -> Iterator[tk.policy.Proposal]:
        for node in (node for node in load.nodes if node.name == "host-0"):
            for session in node.sessions:
                yield tk.policy.move_session(session, "nowhere", "a mistake")
                yield tk.policy.move_session(session, "host-2", "host-0 is reserved")

    client, stop = small_cluster.connect(0), threading.Event()
    cache, blocks = client.cache("model"), fresh(0)
    session = cache.open("agent")
    for new in (fresh(1) for _ in range(5)):
        session.append(*new)
        blocks += new
    arguments = (client, "reserve", keep_host_0_free)
    thread = threading.Thread(target=tk.policy.run, args=arguments, kwargs={"interval": 0.1, "stop": stop})
    thread.start()
    try:
        until(lambda: cache.home("agent") == "host-2")
    finally:
        stop.set()
        thread.join()

    outcomes = {(each["policy"], each["reason"], each["error"] is None) for each in client.decisions()}
    assert {("reserve", "a mistake", False), ("reserve", "host-0 is reserved", True)} <= outcomes
    assert holds(cache.read("agent"), blocks)
    client.switch_policy("reserve", False)
    with pytest.raises(tk.Unavailable, match="turned off"):
        client.propose("reserve", [])


@pytest.mark.parametrize("quota", [-1, -(2**70), 2**64 - 1, 2**70])
def test_a_quota_out_of_range_is_a_value_error(lone_node: tk.LocalCluster, quota: int) -> None:
    with pytest.raises(ValueError, match="a quota"):
        lone_node.connect().cache("model").set_quota(quota)


def test_tenants_share_nothing_and_are_counted_apart(client: tk.Client, namespace: str) -> None:
    acme, other = (client.cache(namespace, tenant=name) for name in ("acme", "other"))
    keys, buffers = fresh(2, KIB)
    acme.put(keys, buffers)

    assert [it.prefix_len(keys) for it in (acme, other, client.cache(namespace))] == [2, 0, 0]
    [listed] = client.tenants()
    assert listed["tenant"] == "acme"
    assert listed["memory_bytes"] >= 2 * KIB
    with pytest.raises(ValueError, match="tenant's name"):
        client.cache(namespace, tenant="a/b")
