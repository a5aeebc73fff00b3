"""A request names its tenant in its cache salt, which keeps tenants apart in the engine's own cache too."""

import logging
import re
from functools import cache

import tensorkeel as tk

_SALT = re.compile(r"tenant:([A-Za-z0-9._-]{1,64})(:|\Z)")
_MEANT = re.compile(r"\s*tenant\s*:", re.IGNORECASE)
_MAX_WARNINGS = 64


def in_salt(salt: str | None) -> str | None:
    """The name in ``tenant:NAME`` or ``tenant:NAME:SECRET``."""
    found = _SALT.match(salt or "")
    return found[1] if found else None


def is_meant(salt: str | None) -> bool:
    """Whether it sets out to name a tenant, even if with capitals or spaces."""
    return bool(_MEANT.match(salt or ""))


def is_malformed(salt: str | None) -> bool:
    """Whether it sets out to name a tenant, and fails. No erasure would reach that request's blocks."""
    if not is_meant(salt) or in_salt(salt):
        return False
    _warn(hash(salt) % _MAX_WARNINGS)
    return True


def namespace_of(tenant: str | None, namespace: str) -> str:
    """The full name of what ``client.cache(namespace, tenant=tenant)`` uses."""
    return namespace if tenant is None else f"~tenant/{tenant}/{namespace}"


def without_tenant(namespace: str) -> str:
    """Undoes `namespace_of`."""
    return namespace.split("/", 2)[-1] if namespace.startswith("~tenant/") else namespace


def may_be_erased(namespace: str, blocks: tk.Blocks) -> bool:
    """Whether they are a tenant's and stale. Engines miss those, since an erasure may have covered them."""
    return blocks.stale and without_tenant(namespace) != namespace


@cache
def _warn(_: int) -> None:
    """It does not show the salt, which may be a secret."""
    logging.getLogger("tensorkeel").warning(
        "tensorkeel: a request does not use the shared cache, because its cache_salt resembles 'tenant:NAME' "
        "and is not exactly that. A name has 1 to 64 ASCII letters, digits, dots, hyphens and underscores."
    )
