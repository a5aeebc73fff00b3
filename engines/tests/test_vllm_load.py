"""Conversations of a hybrid model are handed from host to host while nodes die and freeze."""

import threading
from concurrent.futures import ThreadPoolExecutor
from itertools import count

from harness.models import WINDOWED
from harness.process import running, until
from harness.vllm_server import Vllm, connector
from support import cluster_of, prompt

CLIENTS = 6
# Each client may have one turn under way when a fault begins, so at least half of these begin after it.
TURNS_BETWEEN_FAULTS = 2 * CLIENTS


def test_every_answer_is_that_of_vllm_alone_and_hits_return_after_each_fault():
    with cluster_of(4) as cluster:
        # With room for a few conversations only, most hits must come from the layer.
        sizes = {"max_tokens": 700, "cache_bytes": 8 << 20}
        ours = [Vllm(WINDOWED, cluster.socket(host), connector(timeout=2), **sizes) for host in (0, 1)]
        with running(Vllm(WINDOWED, **sizes), *ours) as (alone, *engines):
            record, done = [], threading.Event()

            def converse(client):
                for conversation in count():
                    name = f"{client} {conversation}"
                    history, session = prompt(name, 200), name if client % 2 else None
                    for turn in range(4):
                        if done.is_set():
                            return
                        prefiller, decoder = engines[:: 1 if turn % 2 else -1]
                        prefiller.generate(history, session, 1)
                        answer = decoder.generate(
                            history, session, 8, kv_transfer_params={"do_remote_prefill": True}
                        )
                        record.append((list(history), answer))
                        history += answer.tokens + prompt(f"{name} {turn}", 90)

            def wait_for(hits):
                start = len(record)

                def have_come():
                    assert not [client.result() for client in clients if client.done()]
                    full = [a.cached_tokens == (len(p) - 1) // 32 * 32 for p, a in record[start:]]
                    return (sum(full) if hits else len(full)) >= TURNS_BETWEEN_FAULTS

                until(have_come)

            with ThreadPoolExecutor(CLIENTS) as pool:
                clients = [pool.submit(converse, client) for client in range(CLIENTS)]
                try:
                    wait_for(hits=True)
                    kill, freeze = (cluster.kill, cluster.restart), (cluster.pause, cluster.resume)
                    for host, (fault, repair) in [(0, kill), (1, freeze), (2, kill), (1, kill)]:
                        fault(host)
                        wait_for(hits=False)
                        repair(host)
                        cluster.wait_ready()
                        wait_for(hits=True)
                finally:
                    done.set()
            assert [client.result() for client in clients] == [None] * CLIENTS

            for history, answer in record:
                assert answer.tokens == alone.generate(history, tokens=8).tokens
            print(
                len(record), "turns,", sum(not answer.cached_tokens for _, answer in record), "without a hit"
            )
