"""As `sitecustomize`, it lets vLLM on the CPU take Triton's interpreter for a backend."""

from types import SimpleNamespace

from triton.backends import backends

backends["cpu"] = SimpleNamespace(compiler=None, driver=SimpleNamespace(is_active=lambda: False))
