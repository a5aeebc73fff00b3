"""A hot host evicts whole sessions although the other hosts have room.

docs/policies.md: while another node has room, idle sessions move there rather than being evicted. No node
fails. 46 agents with sessions of about 2 MiB, 60% of the cluster's memory, send all turns to host 1 for 7 s
in 10. Exits 1 on a miss. The first entry of the misses is each host's available MiB, as last reported. `cool`
has no hot host; `hold` appends with the view held.
"""

# Seconds: 40

import concurrent.futures
import os
import random
import sys
import time

import tensorkeel as tk

HOSTS, AGENTS, SECONDS, SIZES = 5, int(os.environ.get("AGENTS", 46)), 30, [64, 256, 4096, 70_001, 512 << 10]
HOLD = sys.argv[1:] == ["hold"]
with tk.LocalCluster(hosts=HOSTS, memory="32MiB", metadata_members=1) as cluster:
    caches = [cluster.connect(host).cache("plain") for host in range(HOSTS)]
    client = cluster.connect(0)
    misses, appends, errors, noise, began = [], [], [], os.urandom(max(SIZES)), time.monotonic()

    def agent(n):
        rng, sizes, starts, host = random.Random(n), [], [], n % HOSTS
        while time.monotonic() < began + SECONDS:
            is_hot = (time.monotonic() - began) % 10 > 3 and sys.argv[1:] != ["cool"]
            host = 1 if is_hot else host if rng.random() < 0.7 else rng.randrange(HOSTS)
            try:
                session = caches[host].open(f"a{n}")
                with session.resolve(timeout=15) as view:
                    if view.missed:
                        if not misses:
                            misses.append(
                                {node.name: node.available_bytes >> 20 for node in client.observe().nodes}
                            )
                        misses.append((round(time.monotonic() - began, 1), len(view), view.missed))
                    del sizes[len(view) :]
                    if not HOLD:
                        view.release()
                    if sum(sizes) > 2_400_000 or len(sizes) < len(session):
                        while sum(sizes) > 1_760_000:
                            del sizes[starts.pop() if starts else 0 :]  # whole turns, so nothing is stranded
                        session.truncate(len(sizes))
                        continue
                    new = [rng.choice(SIZES) for _ in range(rng.randint(1, 3))]
                    while sum(sizes + new) < 1_100_000:
                        new.append(rng.choice(SIZES))
                    start = time.monotonic()
                    session.append(
                        [rng.randbytes(12) for _ in new], [noise[:size] for size in new], timeout=15
                    )
                    appends.append(time.monotonic() - start)
                    starts.append(len(sizes))
                    sizes += new
            except tk.Error as error:
                errors.append(type(error).__name__)
            time.sleep(rng.uniform(0, 0.08))

    with concurrent.futures.ThreadPoolExecutor(AGENTS) as pool:
        list(pool.map(agent, range(AGENTS)))
    print(
        f"{len(appends)} appends, {sum(it > 3 for it in appends)} over 3 s, longest {max(appends):.2f} s;",
        {it: errors.count(it) for it in set(errors)},
    )
    print(f"{len(misses)} misses (second, got, missed): {misses[:6]}")
sys.exit(bool(misses))
