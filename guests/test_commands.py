"""What an operator runs to set RDMA up."""

import json

from guest import UNPRIVILEGED, Guest, eventually
from nodes import ETCD


def doctor(guest: Guest, flags: str, prefix: str = "sh -c") -> list[tuple[str, str]]:
    command = f"tensorkeel --json doctor --insecure --memory 128MiB --etcd-endpoints {ETCD} {flags}"
    report = next(
        line for line in guest.attempt(f"{prefix} '{command}'")[1].splitlines() if "findings" in line
    )
    findings = json.loads(report)["findings"]
    return [(it["verdict"], it["found"]) for it in findings if it["check"] in ["rdma", "locked"]]


def test_doctor_makes_a_round_trip_on_every_port(guests: list[Guest]) -> None:
    findings = doctor(guests[0], "--rdma")

    assert [verdict for verdict, _ in findings] == ["ok"] * 3
    assert findings[2][1].startswith("rxe2:1 (198.18.2.1) made a round trip")
    assert len(doctor(guests[0], "--rdma rxe1")) == 2
    assert doctor(guests[0], "") == []


def test_doctor_says_what_is_missing(guests: list[Guest]) -> None:
    [(verdict, found)] = doctor(guests[2], "--rdma")
    assert verdict == "warning"
    assert "libibverbs.so.1" in found
    assert doctor(guests[0], "--rdma mlx5_0") == [("warning", "there is no RDMA device called mlx5_0")]

    verdict, found = doctor(guests[0], "--rdma", UNPRIVILEGED)[0]
    assert verdict == "warning"
    assert found.endswith("a limit of 8.0 MiB")


def test_bandwidth_compares_both_transports(guests: list[Guest]) -> None:
    a, b, _ = guests
    listener = a.spawn(f"tensorkeel bandwidth --listen {a.address}:7000", "/tmp/bandwidth.log")
    eventually("it listens", lambda: "Listening" in a.run("cat /tmp/bandwidth.log"))
    before = sum(b.received_by_cards())

    report = b.json(f"tensorkeel --json bandwidth {a.address}:7000 --time 1s --streams 2")

    assert report["tcp"]["bytes"] > report["tcp"]["rdma_bytes"] == 0
    assert sum(b.received_by_cards()) - before >= report["rdma"]["rdma_bytes"] == report["rdma"]["bytes"]
    print(b.run(f"tensorkeel bandwidth {a.address}:7000 --time 1s --streams 2"))
    a.run(f"kill {listener}")
