"""What operators are told about a real engine's requests, and that it agrees with the engine."""

import json
import re
import subprocess
from pathlib import Path

from harness.models import TINY
from harness.process import free_port, running, until
from harness.vllm_server import BLOCK_TOKENS, Vllm, connector
from support import cluster_of, prompt
from tensorkeel.engines.checkout import checkout

TRACE = "0af7651916cd43dd8448eb211c80319c"
MONITORING = Path(__file__).parents[2] / "deploy/monitoring"


def test_a_request_is_explained_by_its_header_and_the_figures_are_true():
    with cluster_of(2) as cluster:

        def explain(*arguments):
            command = ["tensorkeel", "explain", "--json", "--socket", cluster.socket(1), *arguments]
            return json.loads(subprocess.check_output(command))

        def turn(name):
            """What the node has found for it, and what the engine has loaded."""
            body = {"model": "model", "prompt": prompt("main"), "session_id": "agent", "max_tokens": 1}
            headers = {"X-Request-Id": name, "traceparent": f"00-{TRACE}-b7ad6b7169203331-01"}
            with engine.open("/v1/completions", body, headers) as response:
                assert name in json.load(response)["id"]
            engine.wait_for_session(client, "agent", 640)
            until(lambda: client.status()["pins"] == 0)
            (story,) = explain("request", name)["requests"]
            assert (story["node"], story["session"], story["trace_id"]) == ("host-0", "agent", TRACE)
            return sum(sum(step["outcome"]["found"]) for step in story["steps"]), story["loaded_blocks"]

        client = cluster.connect(0)
        client.publish("tiny", "1", TINY)
        flags = [*connector(timeout=5), "--load-format", "tensorkeel"]
        # vLLM passes the header on only if it has somewhere to send its own spans.
        flags += ["--otlp-traces-endpoint", f"127.0.0.1:{free_port()}"]
        with running(Vllm(checkout(cluster.connect(1), "tiny", "1"), cluster.socket(0), flags)) as (engine,):
            assert turn("computed") == (0, 0)
            assert turn("kept")[1] == 0
            engine.forget()
            assert turn("loaded") == (20, 20)

            until(lambda: engine.metric("tensorkeel_loaded_tokens_total") == 20 * BLOCK_TOKENS)
            assert "host-0" in explain("model", "tiny@1")["versions"][0]["used_on"]
            with engine.open("/metrics") as response:
                exported = set(re.findall(r"^vllm:\w+", response.read().decode(), re.M))
            for file in ("alerts.yml", "grafana.json"):
                assert set(re.findall(r"vllm:\w+", (MONITORING / file).read_text())) <= exported

            assert engine.metric("tensorkeel_sharing") == 1
            cluster.kill(0)
            until(lambda: engine.generate(prompt(None, 99)) and engine.metric("tensorkeel_sharing") == 0)
            cluster.restart(0)
            until(lambda: engine.generate(prompt(None, 99)) and engine.metric("tensorkeel_sharing") == 1)
