"""Runs the module that its first argument names, and has that fork the processes that it would spawn.

Most of an engine's start is the imports of its three processes. This way they share one.
"""

import gc
import multiprocessing.context
import os
import runpy
import sys

if __name__ == "__main__":
    multiprocessing.context._concrete_contexts["spawn"] = multiprocessing.get_context("fork")
    # A collection would write to every object, and so copy its page.
    os.register_at_fork(before=gc.freeze)
    del sys.argv[0]
    runpy.run_module(sys.argv[0], run_name="__main__", alter_sys=True)
