"""What operators are told about SGLang's requests."""

import json
import re
import subprocess

from harness.models import TINY
from harness.process import free_port, running, until
from harness.sglang_server import Sglang
from support import cluster_of, prompt

TRACE = "0af7651916cd43dd8448eb211c80319c"


def test_a_request_is_explained_by_its_id_and_the_gauge_follows_the_node():
    flags = ["--enable-metrics", "--enable-trace", "--otlp-traces-endpoint", f"127.0.0.1:{free_port()}"]
    with cluster_of(2) as cluster, running(Sglang(TINY, cluster.socket(0), flags=flags)) as (engine,):

        def ask(name):
            body = {"input_ids": prompt("main"), "sampling_params": {"max_new_tokens": 1}, "rid": name}
            engine.open("/generate", body, {"traceparent": f"00-{TRACE}-b7ad6b7169203331-01"}).close()

        def told(name):
            command = ["tensorkeel", "explain", "request", name, "--json", "--socket", cluster.socket(1)]
            return json.loads(subprocess.check_output(command))["requests"]

        def gauge():
            engine.generate(prompt(None), 1)
            with engine.open("/metrics") as page:
                return re.findall(r"^sglang:tensorkeel_sharing (\S+)$", page.read().decode(), re.M)

        def is_loaded():
            name = f"again-{prompt(None, 1)[0]}"
            engine.open("/flush_cache?timeout=30", {}).close()
            ask(name)
            until(lambda: not any(story["held_blocks"] for story in told(name)))
            return any(story["loaded_blocks"] for story in told(name))

        ask("first")
        (story,) = told("first")
        assert (story["node"], story["trace_id"], story["loaded_blocks"]) == ("host-0", TRACE, 0)
        assert story["steps"][0]["outcome"]["missed"][1] == "unknown"
        until(is_loaded)

        assert gauge() == ["1.0"]
        cluster.kill(0)
        until(lambda: gauge() == ["0.0"])
