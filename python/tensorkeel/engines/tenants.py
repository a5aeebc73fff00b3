"""A request names its tenant in its cache salt, which keeps tenants apart in the engine's own cache too."""

import re

_SALT = re.compile(r"tenant:([A-Za-z0-9._-]{1,64})(:|\Z)")


def in_salt(salt: str | None) -> str | None:
    """The name in ``tenant:NAME`` or ``tenant:NAME:SECRET``."""
    found = _SALT.match(salt or "")
    return found[1] if found else None


def namespace_of(tenant: str | None, namespace: str) -> str:
    """The full name of what ``client.cache(namespace, tenant=tenant)`` uses."""
    return namespace if tenant is None else f"~tenant/{tenant}/{namespace}"
