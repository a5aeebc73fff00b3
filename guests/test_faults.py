"""Each fault strikes in mid-transfer, and may cost time or a miss. An engine checks every byte."""

import pytest
from guest import Guest, eventually
from nodes import BLOCK_BYTES, Cluster, Node

BLOCKS = 96
SENT = "cat /sys/class/net/eth1/statistics/tx_bytes"


def interrupted_turn(sender: Node, receiver: Node, fault: str) -> tuple[int, int]:
    """Runs `fault` in the sender's guest once its first card has sent a part of the session."""
    sender.turn("agent", BLOCKS)
    threshold = int(sender.guest.run(SENT)) + 2 * BLOCK_BYTES
    script = f"until [ $({SENT}) -gt {threshold} ]; do sleep 0.01; done; {fault}; echo struck"
    sender.guest.spawn(f"sh -c '{script}'", f"/tmp/{sender.name}.fault")

    found, missed = receiver.turn("agent")

    assert found + missed == BLOCKS
    assert sender.guest.run(f"cat /tmp/{sender.name}.fault") == "struck\n"
    return found, missed


def goes_by_rdma(sender: Node, receiver: Node, session: str) -> bool:
    blocks, before = sum(sender.turn(session, 4)) + 4, receiver.rdma()["received_bytes"]
    receiver.gets(session, blocks)
    return receiver.rdma()["received_bytes"] - before >= 4 * BLOCK_BYTES


def test_when_one_link_goes_down_the_other_takes_over(guests: list[Guest], cluster: Cluster) -> None:
    a, b, _ = cluster.start(guests)

    interrupted_turn(a, b, "ip link set eth1 down")

    b.gets("agent", BLOCKS)
    assert b.rdma()["fallbacks"] > 0
    assert b.log().count("between rxe1:1") == 1
    eventually("the second card is used", lambda: goes_by_rdma(a, b, "later"))


def test_when_every_link_goes_down_tcp_takes_over_until_they_are_back(
    guests: list[Guest], cluster: Cluster
) -> None:
    a, b, _ = cluster.start(guests)

    interrupted_turn(a, b, "ip link set eth1 down; ip link set eth2 down")

    b.gets("agent", BLOCKS)
    status = b.rdma()
    assert status["fallbacks"] > 0
    assert 0 < status["received_bytes"] < BLOCKS * BLOCK_BYTES
    assert [peer for peer, _ in status["tcp_peers"]] == [a.name]
    assert not goes_by_rdma(a, b, "meanwhile")
    a.guest.run("ip link set eth1 up; ip link set eth2 up")
    eventually("RDMA is used again", lambda: goes_by_rdma(a, b, "later"))


@pytest.mark.parametrize("signal", ["KILL", "STOP"])
def test_a_sender_that_is_killed_or_paused_costs_a_miss(
    guests: list[Guest], cluster: Cluster, signal: str
) -> None:
    a, b, _, other = cluster.start([*guests, guests[0]])

    _, missed = interrupted_turn(a, b, f"kill -{signal} {a.pid}")

    assert missed > 0
    # The memory of the abandoned receives is used again, and then the sender's card may go on.
    b.turn("filler", BLOCKS)
    a.guest.attempt(f"kill -CONT {a.pid}")
    eventually("other peers still use RDMA", lambda: goes_by_rdma(other, b, "later"))
    b.gets("filler", BLOCKS)
    if signal == "STOP":
        b.gets("agent", BLOCKS)
        eventually("the sender uses RDMA again", lambda: goes_by_rdma(a, b, "resumed"))


def test_a_receiver_that_is_killed_leaves_nothing_behind_at_the_sender(
    guests: list[Guest], cluster: Cluster
) -> None:
    a, b, plain = cluster.start(guests)
    a.turn("agent", BLOCKS)
    received = "cat /sys/class/net/eth1/statistics/rx_bytes"
    threshold = int(b.guest.run(received)) + 2 * BLOCK_BYTES
    script = f"until [ $({received}) -gt {threshold} ]; do sleep 0.01; done; kill -9 {b.pid}"
    b.guest.spawn(f"sh -c '{script}'", f"/tmp/{b.name}.fault")

    assert b.guest.attempt(b.engine(f"turn agent 0 {BLOCK_BYTES}"))[0] != 0

    eventually(
        "its queue pairs are gone", lambda: f"pid {a.pid} " not in a.guest.run("rdma resource show qp")
    )
    plain.gets("agent", BLOCKS)
