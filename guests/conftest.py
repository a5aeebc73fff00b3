"""The guests boot once. Each test gets a cluster of its own."""

import shutil
from collections.abc import Iterator
from pathlib import Path

import image
import pytest
from guest import Guest, boot, eventually
from nodes import ETCD, Cluster


@pytest.fixture(scope="session")
def programs() -> dict[str, Path]:
    return image.compile_programs()


@pytest.fixture(scope="session")
def guests(programs: dict[str, Path], tmp_path_factory: pytest.TempPathFactory) -> Iterator[list[Guest]]:
    folder = tmp_path_factory.mktemp("guests")
    guests = boot(image.build(programs, folder))
    urls = f"--listen-client-urls http://{ETCD} --advertise-client-urls http://{ETCD}"
    etcd = guests[2].spawn(f"etcd --data-dir /tmp/etcd {urls}", "/tmp/etcd.log")
    eventually("etcd serves", lambda: "ready to serve" in guests[2].run(f"cat /tmp/etcd.log; kill -0 {etcd}"))
    yield guests
    for guest in guests:
        guest.stop()
    shutil.rmtree(folder)


@pytest.fixture
def cluster(guests: list[Guest]) -> Iterator[Cluster]:
    cluster = Cluster()
    yield cluster
    cluster.stop()
    for guest in guests:
        for rail in guest.rails:
            guest.run(f"ip link set eth{rail} up")
