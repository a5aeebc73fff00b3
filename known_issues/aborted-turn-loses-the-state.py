"""A hybrid's turn that is aborted in its prefill destroys the state of the turn before it.

E7: a session's latest checkpoint is its state, and the next turn resumes from it. The aborted turn's first
blocks replace that state (`Scheduler._save`), and its own checkpoint is never reached. On a node with drives
the state was not put too (`Context.save_checkpoint`), so the whole conversation is computed again.
The control has no aborted turn.
"""

# Seconds: 90
# Needs: engines

import json
import socket

from harness.models import WINDOWED
from harness.process import running
from harness.vllm_server import Vllm, connector
from scene import IS_CONTROL, exit_with, require, until
from support import cluster_of, prompt


def main():
    flags, history = ["--enable-prefix-caching", "--max-num-batched-tokens", 32, *connector()], prompt("chat")
    with (
        cluster_of(2, disk="256MiB") as cluster,
        running(Vllm(WINDOWED, cluster.socket(0), flags, max_tokens=4096)) as (engine,),
    ):
        history += engine.generate(history, "chat").tokens
        engine.forget()
        if not IS_CONTROL:
            saved = engine.metric("tensorkeel_saved_pages_total")
            body = {"model": "model", "prompt": history + prompt("long", 3300), "session_id": "chat"}
            # Otherwise nothing of so small a model would be saved before the prompt's end.
            body["kv_transfer_params"] = {"do_remote_decode": True}
            text = json.dumps(body | {"stream": True}).encode()
            head = b"POST /v1/completions HTTP/1.1\r\nHost: engine\r\nContent-Type: application/json\r\n"
            watch = cluster.connect(0).cache(engine.namespaces[0]).watch()
            watch.changes()
            with socket.create_connection(("127.0.0.1", engine.port)) as client:
                client.sendall(head + b"Content-Length: %d\r\n\r\n" % len(text) + text)
                until("its first blocks are saved", watch.changes)
            engine.forget()
            require(engine.metric("tensorkeel_saved_pages_total") < saved + 100, "it was not aborted")
        cached = engine.generate(history + prompt("instead", 40), "chat").cached_tokens
    print(f"the next turn found {cached} of 640 tokens")
    return int(cached < 640)


if __name__ == "__main__":
    exit_with(main)
