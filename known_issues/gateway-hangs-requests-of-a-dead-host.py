"""An engine's host loses power or its link.

The requests that it had hang in the gateway, and never reach the next engine.

They are not streamed, so no byte of an answer had been sent. The picker knows within 5 s that the engine is
down, and later requests are served. By the configuration they hang for 30 minutes, and then fail. This
watches 85 s.

Cause: a dead host sends no reset. The cluster `engines` in deploy/envoy/envoy.yaml has neither
`tcp_keepalive` nor a health check that closes connections, the route has `timeout: 0s`, and
`stream_idle_timeout` is 1800s. Here the engine and its node are killed after nft, in the script's own
network, drops the engine's packets.

In the control they are killed without that, so that the kernel closes the connections.
"""

# Seconds: 145
# Needs: engines root nft

import subprocess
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
    if not IS_CONTROL:
        time.sleep(0.2)  # The requests' own packets have been acknowledged.
        rules = f"tcp sport {engine.port} drop; tcp dport {engine.port} drop;"
        table = f"table inet dead {{\n chain input {{\n type filter hook input priority 0; {rules}\n }}\n}}\n"
        subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
    engine.stop()
    cluster.kill(0)


if __name__ == "__main__":
    exit_with(main)
