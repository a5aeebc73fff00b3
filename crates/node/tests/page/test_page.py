"""The live page in a real browser, on a real cluster. `make test-page` leaves screenshots in target/page.

PAGE_HOSTS sets the size of the large cluster.
"""

import contextlib
import os
import random
import shutil
import subprocess
import threading
from collections.abc import Iterator
from pathlib import Path

import pytest
import tensorkeel as tk
from playwright.sync_api import Page, Route, expect, sync_playwright

SCREENSHOTS = Path(__file__).parents[4] / "target/page"
NAMESPACE = "smol@2/bf16/tp0"
BINARY = os.environ.get("TENSORKEEL_BINARY", "tensorkeel")

pytestmark = pytest.mark.timeout(600)
expect.set_options(timeout=120_000)


@pytest.fixture
def page() -> Iterator[Page]:
    """A tab that may neither raise, nor break its content policy, nor ask another machine for anything."""
    complaints: list[str] = []
    with sync_playwright() as playwright:
        chromium = shutil.which("chromium") or pytest.fail("install Chromium: apt-get install chromium")
        browser = playwright.chromium.launch(executable_path=chromium)
        page = browser.new_page(viewport={"width": 1360, "height": 900}, color_scheme="dark")
        page.on("pageerror", lambda error: complaints.append(error.stack or error.message))
        page.on("console", lambda line: "Security Policy" in line.text and complaints.append(line.text))
        page.on("request", lambda it: it.url.startswith("http://127.0.0.1:") or complaints.append(it.url))
        yield page
    assert complaints == []


@contextlib.contextmanager
def agents(cluster: tk.LocalCluster, hosts: range, count: int, block_bytes: int) -> Iterator[None]:
    """Agents that take turns, mostly at home, for as long as this lasts."""
    caches = [cluster.connect(host).cache(NAMESPACE) for host in hosts]
    stop, block = threading.Event(), os.urandom(block_bytes)

    def work(share: int) -> None:
        names = range(share, count, 4)
        while not stop.wait(0.015):
            agent = min(random.choice(names), random.choice(names))
            cache = caches[agent % len(caches)] if random.random() < 0.95 else random.choice(caches)
            with contextlib.suppress(tk.Error), (session := cache.open(f"agent-{agent}")).resolve() as blocks:
                at = len(blocks) if len(blocks) < 48 else 24
                session.append([os.urandom(16), os.urandom(16)], [block, block], at=at, truncate=True)

    threads = [threading.Thread(target=work, args=(share,)) for share in range(4)]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        stop.set()
        for thread in threads:
            thread.join()


def roll_out(cluster: tk.LocalCluster, *args: str) -> subprocess.Popen[bytes]:
    command = [BINARY, "rollout", "org/smol", *args, "--socket", str(cluster.socket(0))]
    return subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def publish(cluster: tk.LocalCluster, version: str, shards: int, shard_bytes: int) -> None:
    client = cluster.connect(0)
    client.publish(
        "org/smol", version, {f"{shard:02}.bin": os.urandom(shard_bytes) for shard in range(shards)}
    )
    client.alias("org/smol", "latest", version)


def shoot(page: Page, name: str) -> None:
    page.screenshot(path=SCREENSHOTS / f"{name}.png", full_page=True)
    assert page.evaluate("document.documentElement.scrollWidth <= innerWidth"), "it is wider than the window"


def test_turns_a_failure_and_a_rollout_are_shown(page: Page) -> None:
    with tk.LocalCluster(8, "256MiB", link_rate="40MB", metadata_members=1, http="127.0.0.1:0") as cluster:
        page.goto(cluster.connect(0).status()["url"])
        expect(page.locator("#state")).to_have_text("8 nodes ready")
        expect(page.locator("#models")).to_contain_text("Nothing has been published")
        shoot(page, "empty")
        publish(cluster, "1", 4, 1 << 20)
        publish(cluster, "2", 12, 8 << 20)

        with agents(cluster, range(7), 64, 64 << 10):
            expect(page.locator("#p99")).to_contain_text("ms")
            expect(page.locator("#sessions")).to_contain_text("agent-")
            expect(page.locator("#events")).to_contain_text("because an engine opened it there")
            page.wait_for_timeout(12_000)  # For the charts to have something to show.

            cluster.pause(7)
            expect(page.locator("#state")).to_contain_text("1 node silent")
            expect(page.locator(".node.bad")).to_contain_text("host-7")
            expect(page.locator("#events")).to_contain_text("from host-7, which was silent")
            shoot(page, "failure")
            cluster.resume(7)
            expect(page.locator("#state")).to_have_text("8 nodes ready")
            page.wait_for_timeout(8_000)

            rollout = roll_out(cluster)
            expect(page.locator(".model canvas")).to_be_visible()
            page.wait_for_timeout(1_000)
            shoot(page, "rollout")
            expect(page.locator(".model").first).to_contain_text("in memory on 8 nodes")
            assert rollout.wait() == 0
            page.emulate_media(color_scheme="light")
            page.set_viewport_size({"width": 600, "height": 900})
            shoot(page, "narrow")
    expect(page.locator("#state")).to_contain_text("No answer")


def test_turns_by_keys_are_shown(page: Page) -> None:
    with tk.LocalCluster(2, "32MiB", metadata_members=1, http="127.0.0.1:0") as cluster:
        keys, reader = [b"a", b"b", b"c", b"new"], cluster.connect(0)
        cluster.connect(1).cache(NAMESPACE).put(keys[:3], keys[:3])
        page.goto(reader.status()["url"])

        while page.locator("#hits").text_content() != "75%":
            with reader.cache(NAMESPACE).resolve(keys):
                page.wait_for_timeout(20)

        expect(page.locator("#p50")).to_contain_text("ms")
        expect(page.locator("#saved")).to_contain_text("blocks found")
        expect(page.locator("#tenants")).to_be_hidden()

        cluster.connect(1).cache(NAMESPACE, tenant="acme").put(keys[:2], keys[:2])
        reader.cache(NAMESPACE, tenant="acme").resolve(keys)
        expect(page.locator("#tenants")).to_be_visible()
        expect(page.locator("#tenants tr").last).to_contain_text("acme 0% local · 100% from peers")
        shoot(page, "keys")


def test_a_hostile_name_is_only_text_and_leads_to_its_story(page: Page) -> None:
    name = "<img src=x onerror=alert(1)>&name=other"
    with tk.LocalCluster(3, "32MiB", metadata_members=1, http="127.0.0.1:0") as cluster:
        for host in (1, 2):
            cluster.connect(host).cache(NAMESPACE).open(name).append([os.urandom(16)], [b"block"])
        page.goto(cluster.connect(0).status()["url"])

        page.get_by_role("button", name=name).click()

        expect(page.locator("#story")).to_contain_text("host-2 (home, 2 blocks)")
        expect(page.locator("#story")).to_contain_text("moved from host-1 to host-2")
        assert page.locator("img").count() == 0
        shoot(page, "story")


def test_a_large_cluster_fits_the_page(page: Page) -> None:
    hosts = int(os.environ.get("PAGE_HOSTS", "48"))
    options = {"link_rate": "4MB", "metadata_members": 1, "lease": 3, "http": "127.0.0.1:0", "timeout": 300}
    with tk.LocalCluster(hosts, "20MiB", **options) as cluster:
        publish(cluster, "1", 24, 512 << 10)
        page.goto(cluster.connect(0).status()["url"])
        expect(page.locator("#nodes.many .node.good")).to_have_count(hosts)

        with agents(cluster, range(40), 200, 8 << 10):
            expect(page.locator("#sessions")).to_contain_text("agent-")
            rollout = roll_out(cluster)
            expect(page.locator(".model canvas")).to_be_visible()
            page.wait_for_timeout(2_000)
            shoot(page, "large-rollout")
            expect(page.locator(".model")).to_contain_text(f"in memory on {hosts} nodes")
            assert rollout.wait() == 0

            cluster.kill(hosts - 1)
            expect(page.locator(".node.bad")).to_have_count(1)
            page.locator(".node.bad").hover(force=True)
            expect(page.locator("#tip")).to_contain_text(f"host-{hosts - 1}")
            shoot(page, "large-failure")

        assert page.evaluate("document.documentElement.scrollHeight") < 1400
        drawn = []
        for _ in range(5):
            page.wait_for_timeout(1_000)
            drawn.append(round(page.evaluate("performance.getEntriesByName('show')[0].duration")))
        print(f"{hosts} hosts are drawn in {drawn} ms")


def test_1152_hosts_fit_the_page(page: Page) -> None:
    """They are copies of three real hosts' answers, so this tries the page and not the gathering."""

    def multiply(route: Route) -> None:
        overview = route.fetch().json()
        overview["members"] = [
            overview["members"][host % 3] | {"name": f"host-{host}"} for host in range(1152)
        ]
        overview["members"][1000]["vitals"] = None
        route.fulfill(json=overview)

    with tk.LocalCluster(3, "32MiB", metadata_members=1, http="127.0.0.1:0") as cluster:
        publish(cluster, "1", 24, 64 << 10)
        assert roll_out(cluster).wait() == 0
        page.route("**/overview", multiply)
        page.goto(cluster.connect(0).status()["url"])

        expect(page.locator(".model")).to_contain_text("in memory on 1,151 nodes")
        page.locator(".node.bad").hover(force=True)
        expect(page.locator("#tip")).to_contain_text("host-1000")
        shoot(page, "1152")
        print(
            "1,152 hosts are drawn in",
            page.evaluate("performance.getEntriesByName('show')[0].duration"),
            "ms",
        )
        page.unroute_all(behavior="wait")
        assert page.evaluate("document.documentElement.scrollHeight") < 1400
