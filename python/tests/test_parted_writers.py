"""Writers of one version that a partition has parted."""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest
import tensorkeel as tk
from support import KIB, TIMEOUT_S, until

# Holders are chosen by chance, so only in some publishes does each writer try a host of the other side.
MODELS = [f"model-{number}" for number in range(14)]
PARTS = [(model, writer) for model in MODELS for writer in (0, 1)]
PART_BYTES = 512 * KIB
# The writers take most of a minute to give up on the other side.
PATIENCE_S = 3 * TIMEOUT_S


def part(model: str, writer: int) -> dict[str, bytes]:
    return {f"part-{writer}": f"{model}/{writer}".encode().ljust(PART_BYTES)}


def has_two_copies_of_each_part(cluster: tk.LocalCluster) -> bool:
    files = (cluster.data_dir(host).glob(f"weights-1/*/*-{PART_BYTES}") for host in range(cluster.hosts))
    try:
        copies = Counter(path.name for paths in files for path in paths)
    except FileNotFoundError:
        return False
    return sum(count >= 2 for count in copies.values()) == len(PARTS)


@pytest.mark.timeout(2 * PATIENCE_S)
def test_writers_finish_although_each_gave_up_on_a_holder_of_the_others_part() -> None:
    # Slow links let the cut come before most second copies.
    with (
        ThreadPoolExecutor(len(PARTS)) as pool,
        tk.LocalCluster(hosts=4, memory="64MiB", link_rate="1MiB", metadata_members=1) as cluster,
    ):
        have_met = set()

        def write(model: str, writer: int) -> None:
            def note(stage: str, done_bytes: int, _: int) -> None:
                if stage != "hashing" and done_bytes:
                    have_met.add((model, writer))

            client, source = cluster.connect(writer), part(model, writer)
            client.publish(
                model, "1", source, writer=writer, writers=2, attempt="one", progress=note, timeout=PATIENCE_S
            )
            have_met.add((model, writer))

        calls = [pool.submit(write, model, writer) for model, writer in PARTS]
        until(lambda: len(have_met) == len(PARTS))
        cluster.partition([0, 2], [1, 3])
        until(lambda: has_two_copies_of_each_part(cluster), PATIENCE_S)
        cluster.heal()

        for call in calls:
            call.result()
        reader = cluster.connect(2)
        assert {it["model"] for it in reader.models(timeout=TIMEOUT_S) if it["saved"]} == set(MODELS)
        with reader.weights(MODELS[-1], "1", timeout=TIMEOUT_S) as weights:
            loaded = {name: bytes(shard) for name, shard in weights.shards.items()}
        assert loaded == part(MODELS[-1], 0) | part(MODELS[-1], 1)
