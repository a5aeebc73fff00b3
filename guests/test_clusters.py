"""Payloads go by verbs wherever both hosts have a device, and the devices' own counters prove it."""

from collections.abc import Iterator
from contextlib import contextmanager

from guest import Guest, eventually
from nodes import BLOCK_BYTES, Cluster, Node

BLOCKS = 48
BYTES = BLOCKS * BLOCK_BYTES
MODEL_BYTES = 24_000_000
FALLBACK = "fall back from RDMA to TCP"


@contextmanager
def by_verbs(sender: Guest, receiver: Guest, payload_bytes: int, *probers: Node) -> Iterator[None]:
    """The receiver's cards must get that much, and the sender's sockets next to nothing but those probes."""
    probes = sum(node.probe_bytes() for node in probers)
    cards, tcp = sum(receiver.received_by_cards()), sender.sent_by_tcp()
    yield
    assert sum(receiver.received_by_cards()) - cards >= payload_bytes
    tcp = sender.sent_by_tcp() - tcp
    assert tcp - (sum(node.probe_bytes() for node in probers) - probes) < payload_bytes / 10


def publish(nodes: list[Node]) -> list[Node]:
    """Saves a model of two shards through the first node, and returns its holders."""
    folder = f"/tmp/{nodes[0].name}-model"
    nodes[0].guest.run(f"mkdir {folder}")
    for shard in "ab":
        nodes[0].guest.run(f"head -c {MODEL_BYTES // 2 + 1} /dev/urandom >{folder}/{shard}")
    nodes[0].cli(f"publish model 1 {folder}")
    return [node for node in nodes if node.cli("status")["saved_shards"]]


def test_turns_that_change_host_use_every_card(guests: list[Guest], cluster: Cluster) -> None:
    a, b, _ = cluster.start(guests)
    a.turn("agent", BLOCKS)
    before = b.guest.received_by_cards()

    with by_verbs(a.guest, b.guest, BYTES):
        b.gets("agent", BLOCKS)
    b.turn("agent", BLOCKS)
    with by_verbs(b.guest, a.guest, BYTES):
        a.gets("agent", 2 * BLOCKS)

    assert all(
        now - then >= BLOCK_BYTES for now, then in zip(b.guest.received_by_cards(), before, strict=True)
    )
    status = b.rdma()
    assert min(status["sent_bytes"], status["received_bytes"]) >= BYTES
    assert "rxe2:1 (198.18.2.2)" in b.guest.run(f"tensorkeel status --socket /tmp/{b.name}.sock")
    metrics = b.guest.run(f"wget -q -O - {b.cli('status')['url']}/metrics")
    assert f"tensorkeel_rdma_received_bytes_total {status['received_bytes']}\n" in metrics


def test_a_host_without_the_library_serves_and_is_served_over_tcp(
    guests: list[Guest], cluster: Cluster
) -> None:
    a, b, plain = cluster.start(guests)
    a.turn("agent", 16)

    plain.gets("agent", 16)
    for blocks in [32, 48]:
        plain.turn("agent", 16)
        a.gets("agent", blocks)

    assert "cannot load libibverbs" in plain.rdma()["problem"]
    assert plain.log().count("all payloads go over TCP") == 1
    assert [peer for peer, _ in a.rdma()["tcp_peers"]] == [plain.name]
    assert a.log().count(FALLBACK) == 1
    a.turn("other", 16)
    with by_verbs(a.guest, b.guest, 16 * BLOCK_BYTES):
        b.gets("other", 16)


def test_a_node_that_may_not_lock_its_arena_says_so_and_copies(guests: list[Guest], cluster: Cluster) -> None:
    a, b, _ = cluster.start(guests, is_root=False)
    a.turn("agent", 16)

    with by_verbs(a.guest, b.guest, 16 * BLOCK_BYTES):
        b.gets("agent", 16)

    assert "limit on locked memory" in b.rdma()["problem"]


def test_a_rollout_reaches_hosts_with_and_without_a_device(guests: list[Guest], cluster: Cluster) -> None:
    first, second, third = guests
    nodes = cluster.start([first, first, second, second, third])
    holders = publish(nodes)
    before = sum(first.received_by_cards() + second.received_by_cards())
    counted = sum(node.rdma()["received_bytes"] for node in nodes)
    sent_plainly = nodes[4].cli("status")["sent_bytes"]

    nodes[0].cli("rollout model 1")

    for node in nodes:
        node.guest.run(node.engine("weights model 1"))
    # A holder reads its own disk. The others get by verbs all that the host without a device has not relayed.
    relayed = nodes[4].cli("status")["sent_bytes"] - sent_plainly
    at_least = sum(node not in holders for node in nodes[:4]) * MODEL_BYTES - relayed
    assert sum(node.rdma()["received_bytes"] for node in nodes) - counted >= at_least
    assert sum(first.received_by_cards() + second.received_by_cards()) - before >= at_least


def test_a_rollout_between_hosts_with_devices_goes_by_verbs(guests: list[Guest], cluster: Cluster) -> None:
    first, second, _ = guests
    nodes = cluster.start([first, first, second, second])
    holders = publish(nodes)
    assert len(holders) == 2
    before = sum(first.received_by_cards() + second.received_by_cards())
    counted = [node.rdma()["received_bytes"] for node in nodes]

    nodes[0].cli("rollout model 1")

    for node, then in zip(nodes, counted, strict=True):
        node.guest.run(node.engine("weights model 1"))
        assert node in holders or node.rdma()["received_bytes"] - then >= MODEL_BYTES
    assert sum(first.received_by_cards() + second.received_by_cards()) - before >= 2 * MODEL_BYTES


def test_fragments_go_to_and_come_from_other_hosts_drives(guests: list[Guest], cluster: Cluster) -> None:
    first, second, _ = guests
    for guest in [first, second]:
        guest.run("/bin/mke2fs -O extent /dev/ram0 && mount -t ext4 /dev/ram0 /drive")
    a, b, reader, other = cluster.start(
        [first, first, second, second], "--cache-disk 48MiB --cache-dirs /drive/{name}"
    )
    with by_verbs(first, second, 8 * BLOCK_BYTES, a, b):
        for blocks in range(1, 17):
            a.turn("agent", 1)
            eventually(f"{blocks} are written", lambda: a.cli("status")["disk"]["queued_bytes"] == 0)
    assert a.rdma()["fallbacks"] == 0
    first.run(f"kill -9 {a.pid}")
    before = reader.rdma()["received_bytes"]

    with by_verbs(first, second, 4 * BLOCK_BYTES, b):
        reader.gets("agent", 16)

    assert reader.cli("status")["disk"]["restored_bytes"] >= 16 * BLOCK_BYTES
    assert reader.rdma()["received_bytes"] - before >= 8 * BLOCK_BYTES
    assert min(node.rdma()["sent_bytes"] for node in [b, other]) >= 4 * BLOCK_BYTES
