"""vLLM's worker dies (an out-of-memory kill, a fault of the GPU).

Its requests get HTTP 500 instead of the next engine.

They are not streamed, so no byte of an answer had been sent, and the other engine is idle.

Cause: vLLM's server outlives its worker by a moment, and answers 500 before it exits. deploy/envoy/envoy.yaml
has `retry_on: connect-failure,reset`, and the project's test kills all of an engine's processes at once.

In the control all of them are killed at once.
"""

# Seconds: 75
# Needs: engines root

import os
import re
import signal
import time
import urllib.error
from concurrent.futures import ThreadPoolExecutor, wait

import tensorkeel as tk
from harness.models import TINY
from harness.process import free_port, running, until
from harness.routers import Envoy, Picker
from harness.vllm_server import Vllm, connector
from scene import IS_CONTROL, exit_with
from support import is_isolated, prompt

PATIENCE_S = 75


def main():
    assert is_isolated(), "it needs a network of its own"
    with (
        ThreadPoolExecutor(8) as pool,
        tk.LocalCluster(3, "128MiB", metadata_members=1) as cluster,
        running(*(Vllm(TINY, cluster.socket(host), connector(timeout=5)) for host in (0, 1))) as engines,
    ):
        for name in "abcd":
            engines[0].generate(prompt(name, 100), name, tokens=1)
        nodes = {engine.port: f"host-{host}" for host, engine in enumerate(engines)}
        # `--stay-home` only makes sure where the requests are.
        with running(Picker(nodes, cluster.socket(2), free_port(), 0.5, stay_home=True)) as (picker,):
            until(lambda: "looking up sessions" in picker.log)
            with running(Envoy(engines, picker.port)) as (envoy,):

                def ask(name, tokens):
                    try:
                        return nodes[envoy.generate(prompt(name, 100), name, tokens).port]
                    except urllib.error.HTTPError as error:
                        return f"HTTP {error.code}"

                time.sleep(2)
                requests = [pool.submit(ask, name, 400) for name in "abc"]
                until(lambda: engines[0].metric("num_requests_running") == 3 or requests[0].done())
                assert not any(it.done() for it in requests), "the requests were not seen running"
                strike(cluster, engines[0])
                time.sleep(10)
                requests.append(pool.submit(ask, "d", 2))
                wait(requests, PATIENCE_S)
                got = [it.result() if it.done() else "no answer" for it in requests]
                print(f"not streamed, and under way: {got[:3]}; sent 10 s later: {got[3]}")
                print("the picker knows that it is down:", "an engine is down" in picker.log)
                assert "no answer" not in got or not engines[1].metric("num_requests_running"), "only slow"
    return int(got != ["host-1"] * 4)


def strike(cluster, engine):
    if IS_CONTROL:
        engine.stop()
    else:
        os.kill(int(re.search(r"\(Worker\S* pid=(\d+)", engine.log)[1]), signal.SIGKILL)


if __name__ == "__main__":
    exit_with(main)
