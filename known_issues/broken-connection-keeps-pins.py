"""One failed send in the middle of a call leaves an engine's views pinned after their release.

The kernel refuses one send with ENOBUFS, as it may when it is short of memory. `strace` injects that. The
client reconnects by itself, and releases a large view. It keeps a small one, as an engine keeps its weights.
The node keeps both pinned, even after the free, and other engines get `Full`.

Cause: in crates/client/src/wire.rs a connection that broke within a call (`is_cut`) sends nothing more, and
no release goes over the new one.

In the control no send fails.
"""

# Seconds: 50
# Needs: root strace

import gc
import multiprocessing
import subprocess
import time

import tensorkeel as tk
from scene import IS_CONTROL, NAMESPACE, block, exit_with, local_cluster, require, within


def store(cache, name):
    session = cache.open(name)
    for index in range(40):
        session.append([f"{name}/{index}".encode()], [block(name, index)])
    return session


def engine(socket, pipe):
    cache = tk.connect(socket).cache(NAMESPACE)
    cache.put([b"small"], [b"as weights are, this is kept for good"])
    kept = cache.resolve([b"small"])  # noqa: F841
    with store(cache, "viewed").resolve() as blocks:
        pipe.send(len(blocks))
        pipe.recv()
        try:
            outcome = cache.prefix_len([block("long", index, 32) for index in range(100_000)])
        except tk.Error as error:
            outcome = repr(error)
        pipe.recv()
    del blocks
    gc.collect()
    cache.free("viewed")
    pipe.send(outcome)
    pipe.recv()


def main():
    context = multiprocessing.get_context("spawn")
    with local_cluster(1) as cluster:
        pipe, its_end = context.Pipe()
        process = context.Process(target=engine, args=(cluster.socket(0), its_end), daemon=True)
        process.start()
        require(pipe.poll(60) and pipe.recv() == 40, "the engine has no view")
        cluster.pause(0)  # Until the tracer is there.
        pipe.send("call")
        time.sleep(1)
        fault = [] if IS_CONTROL else ["-e", "inject=sendto:error=ENOBUFS:when=2"]
        line = [
            "strace",
            "-f",
            "-p",
            str(process.pid),
            "-o",
            cluster.dir / "trace",
            "-e",
            "trace=sendto",
            *fault,
        ]
        with subprocess.Popen(line, stderr=subprocess.DEVNULL) as tracer:
            time.sleep(1)
            cluster.resume(0)
            has_sent = within(lambda: (cluster.dir / "trace").read_text().count(") = ") >= 2, 10)
            tracer.terminate()
        pipe.send("release")
        require(has_sent and pipe.poll(60), "no send was traced, or the engine has failed")
        print("the call gave", pipe.recv())

        client = cluster.connect(0)
        within(lambda: client.status()["pins"] <= 1, 45)
        status, outcome = client.status(), "landed"
        try:
            store(client.cache(NAMESPACE), "other")
        except tk.Full:
            outcome = "got Full"
        process.kill()
    print(
        "after the release and the free the node kept "
        f"{status['pins']} pins and {status['used_bytes'] >> 20} MiB, "
        f"and another engine's appends {outcome}"
    )
    return int(status["pins"] > 1)


if __name__ == "__main__":
    exit_with(main)
