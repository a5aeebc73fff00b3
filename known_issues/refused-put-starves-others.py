"""After one large put was refused, others as large get `Full` while engines keep hitting by keys.

docs/policies.md: only a call "that evicting cannot help gets `Full`".

Thirty engines hold views of ten prompts for 0.3 s each. Cause: a reservation holds new views back until it
has its room, but not for 10 s after one as large was refused. The control has no earlier refusal.
"""

# Seconds: 20
# Needs: nothing

import threading
import time

import tensorkeel as tk
from keyed import blocks, keys
from scene import IS_CONTROL, NAMESPACE, exit_with, local_cluster, require

PROMPTS, REPEATS = [keys(f"prompt-{number}", 6) for number in range(10)], 4


def is_stored(cache, name):
    try:
        return bool(cache.put(keys(name, 7), blocks(keys(name, 7))))
    except tk.Full:
        return False


def keep_hitting(cache, prompt, end):
    while not end.is_set():
        with cache.resolve(prompt):
            time.sleep(0.3)


def main():
    with local_cluster(1, "64MiB") as cluster:
        cache, end, engines = cluster.connect(0).cache(NAMESPACE), threading.Event(), []
        for prompt in PROMPTS:
            cache.put(prompt, blocks(prompt))
        views = [cache.resolve(prompt) for prompt in PROMPTS]
        require(IS_CONTROL or not is_stored(cache, "refused"), "the first put had room")
        for prompt in PROMPTS * 3:
            own = cluster.connect(0).cache(NAMESPACE)
            engines.append(threading.Thread(target=keep_hitting, args=(own, prompt, end), daemon=True))
            engines[-1].start()
            time.sleep(0.01)
        for view in views:
            view.release()
        began, refusals = time.monotonic(), 0
        while refusals < REPEATS and not is_stored(cache, "later"):
            refusals += 1
        print(f"a put that could fit got `Full` {refusals} times, in {time.monotonic() - began:.1f} s")
        end.set()
        for engine in engines:
            engine.join()
    return int(refusals > 0)


if __name__ == "__main__":
    exit_with(main)
