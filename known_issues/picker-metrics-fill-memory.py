"""The picker keeps all that an engine sends for /metrics in memory, without a limit.

docs/routers.md: the picker "reads each engine's /metrics four times a second", and requests should not depend
on one engine.

One listed address answers with a page that does not end (here it stops at 1 GiB). The picker's peak memory is
read before and after.
"""

# Seconds: 10

import http.server
import os
import re
import subprocess
import tempfile
import threading
import time

from scene import BINARY, exit_with, free_port


def serve(answer):
    """An engine whose /metrics is `answer`. Gives its port."""
    methods = {"do_GET": answer, "log_message": lambda *_: None}
    server = http.server.ThreadingHTTPServer(
        ("127.0.0.1", 0), type("Engine", (http.server.BaseHTTPRequestHandler,), methods)
    )
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server.server_address[1]


def peak_mib(pid):
    with open(f"/proc/{pid}/status") as status:
        return int(re.search(r"VmHWM:\s*(\d+)", status.read())[1]) >> 10


def main():
    floods = threading.Event()

    def answer(request):
        request.send_response(200)
        request.end_headers()
        piece = b"# x\n" * (1 << 18)
        for _ in range(1024 * floods.is_set()):
            request.wfile.write(piece)

    with tempfile.TemporaryDirectory() as folder:
        with open(path := os.path.join(folder, "endpoints"), "w") as file:
            file.write(f"127.0.0.1:{serve(answer)} host-0\n")
        command = [
            BINARY,
            "picker",
            "--endpoints",
            path,
            f"--listen=127.0.0.1:{free_port()}",
            "--socket",
            f"{folder}/none",
        ]
        picker = subprocess.Popen(command, stderr=subprocess.DEVNULL)
        try:
            time.sleep(2)
            before = peak_mib(picker.pid)
            floods.set()
            time.sleep(6)
            after = peak_mib(picker.pid)
        finally:
            picker.kill()
            picker.wait()
    print(f"the picker's peak memory went from {before} MiB to {after} MiB")
    return 1 if after > before + 256 else 0


if __name__ == "__main__":
    exit_with(main)
