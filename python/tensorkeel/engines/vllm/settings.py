"""The configuration that is in effect. Only what `settings.toml` excuses is left out of a name."""

import tomllib
from dataclasses import fields, is_dataclass
from importlib.resources import files
from typing import Any

from vllm import envs

CLASSES: dict[str, dict[str, list[str]]] = tomllib.loads((files(__package__) / "settings.toml").read_text())


def in_effect(config: Any) -> dict[str, object]:
    """The settings of a `VllmConfig`, and vLLM's variables."""
    variables = {it: getattr(envs, it) for it in envs.environment_variables if _is_named("variables", it)}
    return {"settings": _plain(config), "variables": _plain(variables)}


def _is_named(part: str, name: str) -> bool:
    return not any(name in CLASSES.get(part, {}).get(excuse, ()) for excuse in ("derived", "harmless"))


def _plain(value: Any) -> object:
    """In JSON's types. An object whose text has its address gives a name that no other engine has."""
    if is_dataclass(value) and not isinstance(value, type):
        names = [it.name for it in fields(value) if _is_named(type(value).__name__, it.name)]
        value = {name: getattr(value, name, None) for name in names}
    if isinstance(value, dict):
        return {str(name): _plain(it) for name, it in value.items() if it is not None}
    if isinstance(value, list | tuple):
        return list(map(_plain, value))
    if isinstance(value, set | frozenset):
        return sorted(map(_plain, value), key=str)
    return value if isinstance(value, str | int | float | None) else str(value)
