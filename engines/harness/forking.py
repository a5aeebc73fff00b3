"""Runs the module that its first argument names, and has that fork the processes that it would spawn.

An engine has three processes, and most of its start is their imports. This way it imports once, and they share the memory.
"""

import multiprocessing.context
import runpy
import sys

if __name__ == "__main__":
    multiprocessing.context._concrete_contexts["spawn"] = multiprocessing.get_context("fork")
    del sys.argv[0]
    runpy.run_module(sys.argv[0], run_name="__main__", alter_sys=True)
