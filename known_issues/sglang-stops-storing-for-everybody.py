"""Once a request has named a tenant, SGLang stores no pages of anybody's requests with media.

E23: SGLang shares pages by their keys. It replaces the salt of such a request by a hash, which does not tell
the tenant, and `sglang_tenants._after_operation` leaves those writes out until the engine restarts.
SGLang's request, tree and operation are stand-ins. The control's request has a salt that names no tenant.
"""

# Seconds: 5
# Needs: engines

from types import SimpleNamespace

from scene import IS_CONTROL, exit_with
from tensorkeel.engines import sglang_tenants


def main():
    request = SimpleNamespace(_user_cache_salt="acme" if IS_CONTROL else "tenant:acme")
    sglang_tenants._after_request(None, request)
    tree = SimpleNamespace(prefetch_anchor_info=lambda node: (None, "sglang-mm-picture"))
    cache, operation = SimpleNamespace(tree_core=tree, is_write_back=False), SimpleNamespace()
    sglang_tenants._around_node(lambda *_: sglang_tenants._after_operation(None, operation), cache, 1)
    used = sglang_tenants._around_write(lambda *_: sglang_tenants.own("model"), None, operation)
    print(f"a later request with a picture and no salt is stored in {used}")
    return int(used is None)


if __name__ == "__main__":
    exit_with(main)
