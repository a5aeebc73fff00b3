"""If a session's name is in two namespaces, a move of the unused one sends the next turn to the wrong host.

E11: with `--stay-home` a conversation stays at its home. After an upgrade of the engines each name is also in
the former namespace, and a drain or a policy moves those sessions too. `SeenHomes::choose` takes whichever
has moved for the one in use. It costs a fetch of the whole context. The control has no such move.
The engines are stand-ins that answer every request.
"""

# Seconds: 20
# Needs: engines

import sys

from harness.process import Server, free_port, running
from harness.routers import Envoy, Picker
from scene import IS_CONTROL, append, exit_with, local_cluster, require, until

ENGINE = """
import http.server, sys
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.send_response(200), self.send_header("Content-Length", 0), self.end_headers()
    do_POST = do_GET
http.server.ThreadingHTTPServer(("127.0.0.1", int(sys.argv[1])), Handler).serve_forever()
"""


def main():
    with local_cluster(3) as cluster:
        client, ports = cluster.connect(0), [free_port(), free_port()]
        client.switch_policy("sessions", False)
        former, current = client.cache("vllm/1/r0ofany/a"), client.cache("vllm/2/r0ofany/b")
        for cache in (former, current):
            append(cache.open("chat"), "chat", range(4))
        nodes = {port: f"host-{host}" for host, port in enumerate(ports)}
        engines = [Server([sys.executable, "-c", ENGINE, port], port) for port in ports]
        with running(*engines, picker := Picker(nodes, cluster.socket(2), free_port(), stay_home=True)):
            until("the picker knows both", lambda: "vllm/1" in picker.log and "vllm/2" in picker.log)
            with running(Envoy(engines, picker.port)) as (envoy,):

                def turn():
                    with envoy.open("/v1/completions", {"session_id": "chat"}) as answer:
                        return nodes[int(answer.headers["X-Engine"].rpartition(":")[2])]

                until("turns go home", lambda: {turn() for _ in range(10)} == {"host-0"})
                if not IS_CONTROL:
                    former.move("chat", "host-1")
                chosen = turn()
        require(current.home("chat") == "host-0", "the session in use has moved")
    print(f"the session in use is at host-0, and its turn went to {chosen}")
    return int(chosen != "host-0")


if __name__ == "__main__":
    exit_with(main)
