"""The adapters, which write their calls by key to the engine's log when they are loaded from this module."""

import json
import re
import sys
from importlib import import_module
from typing import NamedTuple

import tensorkeel as tk

_ADAPTERS = {
    "TensorkeelAdapter": "lmcache",
    "TensorkeelConnector": "vllm.connector",
    "TensorkeelStorage": "sglang",
}


class Call(NamedTuple):
    keys: list[bytes]
    after: bytes | None


def calls(server, method: str) -> list[Call]:
    """Those that have returned, in that order."""
    lines = map(json.loads, re.findall(rf"called {method} (.*\])\n", server.log))
    return [Call(list(map(bytes.fromhex, keys)), after and bytes.fromhex(after)) for keys, after in lines]


def chain(puts: list[Call], first: bytes) -> list[bytes]:
    """The keys from ``first`` on, for as long as each put names the last key of the one before."""
    keys = next((list(put.keys) for put in puts if put.keys[0] == first and put.after is None), [])
    for put in puts:
        if keys and put.after == keys[-1]:
            keys += put.keys
    return keys


def _record(method: str, name: str) -> None:
    real = getattr(tk.Cache, method)

    def recorded(cache, keys, *arguments, **options):
        result, after = real(cache, keys, *arguments, **options), options.get("after")
        line = json.dumps([[key.hex() for key in keys], after and after.hex()])
        # A witness calls every few seconds, whatever the engine is asked.
        if not sys._getframe(1).f_globals["__name__"].endswith(".witnesses"):
            sys.stderr.write(f"called {name} {line}\n")
        return result

    setattr(tk.Cache, method, recorded)


def __getattr__(name: str):
    if name not in _ADAPTERS:
        raise AttributeError(name)
    if tk.Cache.put.__name__ == "put":
        for method in ("put", "resolve", "prefix_len"):
            _record(method, method)
        _record("stream", "resolve")
    return getattr(import_module(f"tensorkeel.engines.{_ADAPTERS[name]}"), name)
