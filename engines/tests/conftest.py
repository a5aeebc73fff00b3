import os


def pytest_configure(config):
    # Triton reads this when it is imported, which a plugin of Dynamo's does before any test's file is.
    if any("test_kernels.py" in it for it in config.args) and not os.path.exists("/dev/nvidiactl"):
        os.environ["TRITON_INTERPRET"] = "1"
