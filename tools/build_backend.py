"""What pip builds this project with: maturin, and the `tensorkeel` command beside the extension."""

import shutil
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import maturin
from maturin import build_sdist, prepare_metadata_for_build_wheel

__all__ = ["build_editable", "build_sdist", "build_wheel", "prepare_metadata_for_build_wheel"]


@contextmanager
def _with_command() -> Iterator[None]:
    # maturin finds this folder by its name, and pip installs its scripts as commands.
    staging = Path("tensorkeel._native.data")
    install = "cargo install --locked --force --no-track --config profile.release.strip=true"
    try:
        subprocess.run([*install.split(), "--path", "crates/tensorkeel", "--root", staging], check=True)
        (staging / "bin").rename(staging / "scripts")
        yield
    finally:
        shutil.rmtree(staging, ignore_errors=True)


build_wheel = _with_command()(maturin.build_wheel)
build_editable = _with_command()(maturin.build_editable)
