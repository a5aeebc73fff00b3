"""The soak's verdict on a real etcd, in which leaks are planted. Half an hour passes in seconds."""

import base64
import random

import pytest
import soak
import tensorkeel as tk

# As in a soak of 64 hosts.
KEYS, VALUE_BYTES, REWRITES_PER_SAMPLE = 385, 40, 8
SECONDS = 30 * 60


def put(endpoint, records):
    def encoded(data):
        return base64.b64encode(data).decode()

    puts = [{"requestPut": {"key": encoded(key), "value": encoded(value)}} for key, value in records]
    soak.ask_etcd(endpoint, "/v3/kv/txn", {"success": puts})


@pytest.mark.parametrize(
    ("leak", "finding"),
    [
        (None, None),
        ("a key every 30 s", "etcd_keys grew"),
        # Half a page in each third, which a count of pages cannot tell from noise.
        ("200 bytes a minute in one record", "etcd_record_bytes grew"),
        # Leases are in no range of keys.
        ("a lease every 10 s", "etcd_leases grew"),
        ("compaction stops for the last five minutes", "etcd kept old revisions"),
    ],
)
def test_the_soak_finds_a_planted_leak_and_nothing_else(leak, finding):
    rng, samples = random.Random(1), []
    keys = [b"/planted/map/s/%016x" % rng.getrandbits(64) for _ in range(KEYS)]
    with tk.LocalCluster(hosts=1, memory="16MiB", metadata_members=1) as cluster:
        endpoint = cluster.metadata.endpoints[0]
        cluster.kill(0)
        for start in range(0, KEYS, 100):
            put(endpoint, [(key, bytes(VALUE_BYTES)) for key in keys[start : start + 100]])
        for now in range(0, SECONDS, soak.SAMPLE_SECONDS):
            records = [(key, rng.randbytes(VALUE_BYTES)) for key in rng.sample(keys, REWRITES_PER_SAMPLE)]
            if leak == "a key every 30 s":
                records.append((b"/%d" % (now // 30), b""))
            if leak == "200 bytes a minute in one record":
                records.append((b"/list", bytes(now * 200 // 60)))
            if leak == "a lease every 10 s":
                soak.ask_etcd(endpoint, "/v3/lease/grant", {"TTL": 86400})
            put(endpoint, records)
            has_stopped = leak == "compaction stops for the last five minutes" and now > SECONDS - 300
            if now % 60 == 0 and now > 0 and not has_stopped:
                a_minute_ago = int(dict(samples)[now - 60]["revision"])
                soak.ask_etcd(endpoint, "/v3/kv/compaction", {"revision": a_minute_ago, "physical": True})
            samples.append((now, soak.read_etcd(endpoint)))

    # How many pages are in use depends on when etcd happens to commit, so the next test has those.
    found = [it for it in soak.leaks(samples, SECONDS) if "KiB" not in it]
    assert found == ([finding] if finding else [])


@pytest.mark.parametrize("figure", soak.SLACK_OF)
@pytest.mark.parametrize(("pages", "has_grown"), [(1, False), (11, True)])
def test_pages_that_no_record_explains_count_once_they_exceed_the_noise(figure, pages, has_grown):
    samples = [(now, {figure: 132 + 4 * pages * (now > SECONDS * 2 / 3)}) for now in range(0, SECONDS, 10)]
    assert soak.growth(samples, SECONDS) == [figure] * has_grown
