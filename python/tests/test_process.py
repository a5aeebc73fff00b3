"""Life inside an engine's process: forks, signals, threads and exits."""

import gc
import os
import signal
import subprocess
import sys
import threading
import traceback
from collections.abc import Callable
from pathlib import Path

import pytest
import tensorkeel as tk
from support import fresh, holds, until
from tensorkeel import _native


def in_child(story: Callable[[], None]) -> bool:
    """Whether ``story`` ran to its end in a forked child."""
    if (child := os.fork()) == 0:
        try:
            story()
        except BaseException:
            traceback.print_exc()
            os._exit(1)
        os._exit(0)
    return os.waitpid(child, 0)[1] == 0


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_a_forked_child_connects_for_itself_and_leaves_its_parents_things_alone(
    lone_node: tk.LocalCluster,
) -> None:
    client, first, second = lone_node.connect(), fresh(2), fresh(4, 1 << 20)
    session = client.cache("model").open("agent")
    session.append(*first)
    blocks = session.resolve()
    views = [blocks[0].data]

    def story() -> None:
        for inherited in (client.status, session.resolve, lambda: blocks[0]):
            with pytest.raises(tk.Error, match="fork"):
                inherited()
        blocks.release()
        views.clear()
        gc.collect()
        lone_node.close()
        lone_node.connect().cache("model").open("child").append(*second)

    assert in_child(story)
    assert client.status()["pins"] == 1
    assert holds(blocks, first)
    assert holds(client.cache("model").read("child"), second)


def test_other_threads_run_during_a_call_and_ctrl_c_ends_it(lone_node: tk.LocalCluster) -> None:
    client = lone_node.connect()
    session = client.cache("model").open("agent")
    session.append(*fresh(1))
    lone_node.pause(0)
    previous = signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        with pytest.raises(KeyboardInterrupt):  # noqa: PT012 - the signal may come at any point
            threading.Timer(0.1, signal.raise_signal, [signal.SIGINT]).start()
            session.resolve(timeout=float("inf"))
    finally:
        signal.signal(signal.SIGINT, previous)

    lone_node.resume(0)
    until(lambda: client.status()["pins"] == 0)
    assert len(session.resolve()) == 1


@pytest.mark.parametrize(("ending", "status"), [("pass", 0), ("os.kill(os.getpid(), 9)", -9)])
def test_a_script_that_cleans_up_nothing_leaves_nothing(tmp_path: Path, ending: str, status: int) -> None:
    script = f"""if True:
        import os, threading, tensorkeel as tk
        cluster = tk.LocalCluster(hosts=1, memory="16MiB", metadata_members=1)
        session = cluster.connect().cache("model").open("agent")
        session.append([b"key"], [bytes(1 << 20)])
        view = session.resolve()[0].data
        cluster.pause(0)
        threading.Thread(target=lambda: cluster.connect(), daemon=True).start()
        print(cluster.pid(0), cluster.dir, flush=True)
        {ending}
    """
    done = subprocess.run(
        [sys.executable, "-c", script], cwd=tmp_path, stdout=subprocess.PIPE, text=True, check=False
    )

    assert done.returncode == status
    pid, directory = done.stdout.split(maxsplit=1)
    until(lambda: not Path(f"/proc/{pid}/exe").exists() and not Path(directory.strip()).exists())


def test_a_child_that_closes_what_it_inherited_can_connect(lone_node: tk.LocalCluster) -> None:
    script = """if True:
        import os, signal, sys, tensorkeel as tk
        tk.connect(sys.argv[1]).status()
        for pipes in range(4):
            if (child := os.fork()) == 0:
                signal.alarm(40)
                os.closerange(3, 1024)
                own = [os.pipe() for _ in range(pipes)]
                tk.connect(sys.argv[1]).status()
                os._exit(0)
            assert os.waitpid(child, 0)[1] == 0
    """
    subprocess.run([sys.executable, "-c", script, lone_node.socket(0)], check=True)


def test_no_copying_thread_enters_the_interpreter(client: tk.Client, cache: tk.Cache) -> None:
    """A child that is forked while one does never returns from the fork."""
    releasers = []

    class Buffer(bytearray):
        def __del__(self) -> None:
            releasers.append(threading.get_ident())

    session, wakeups, given = cache.open("agent"), _native.Wakeups(), 0
    for _ in range(5):
        keys = fresh(4).keys
        call = session._native.append(keys, [Buffer(8 << 20) for _ in keys], 0, True, 0, None)
        given += len(keys)
        # The first step reserves, and the second begins to copy.
        if call.poll(wakeups, 0) is None:
            client.status()
            call.poll(wakeups, 0)
        call.cancel()
        until(lambda: client.status() and len(releasers) == given)  # noqa: B023

    assert set(releasers) == {threading.get_ident()}


def test_calls_wait_for_a_full_socket_although_no_descriptor_is_left(lone_node: tk.LocalCluster) -> None:
    script = """if True:
        import asyncio, os, resource, signal, sys
        from tensorkeel import aio

        async def story(socket, node):
            cache = (await aio.connect(socket)).cache("model")
            sessions = [await cache.open(str(number)) for number in range(32)]
            os.kill(node, signal.SIGSTOP)
            resource.setrlimit(resource.RLIMIT_NOFILE, (0, 0))
            appends = asyncio.gather(*(session.append([b"key"], [bytes(60_000)]) for session in sessions))
            await asyncio.sleep(0.2)
            os.kill(node, signal.SIGCONT)
            await appends

        asyncio.run(story(sys.argv[1], int(sys.argv[2])))
    """
    subprocess.run([sys.executable, "-c", script, lone_node.socket(0), str(lone_node.pid(0))], check=True)
