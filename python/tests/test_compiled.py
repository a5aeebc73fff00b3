"""vLLM's compiled results on their way to another replica. Files stand in for them."""

import shutil
import sys
from pathlib import Path
from types import SimpleNamespace

import pytest
import tensorkeel as tk
from tensorkeel.engines import compiled

FILES = {"torch_aot_compile/1f/rank_0_0/model": "ahead of time", "2e/rank_0_0/backbone/graph.py": "in pieces"}


@pytest.fixture
def root(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    monkeypatch.setenv("VLLM_CACHE_ROOT", str(tmp_path))
    write(tmp_path / "torch_compile_cache", FILES)
    return tmp_path / "torch_compile_cache"


def write(root: Path, files: dict[str, str]) -> None:
    for name, text in files.items():
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).write_text(text)


def read(root: Path) -> dict[str, str]:
    return {str(it.relative_to(root)): it.read_text() for it in root.rglob("*") if it.is_file()}


def test_a_replica_gets_the_results_that_it_lacks_and_keeps_its_own(
    shared_cluster: tk.LocalCluster, client: tk.Client, root: Path
) -> None:
    assert compiled.publish(client, "chat") == 2
    shutil.rmtree(root)
    assert compiled.fetch(shared_cluster.connect(2), "chat") == 2
    assert read(root) == FILES

    shutil.rmtree(root)
    write(root, own := {"2e/rank_0_0/other.py": "its own"})
    assert compiled.fetch(shared_cluster.connect(2), "chat") == 1
    assert read(root) == own | {"torch_aot_compile/1f/rank_0_0/model": "ahead of time"}


@pytest.mark.parametrize("other", ["name", "package", "hardware", "folder"])
def test_any_difference_is_a_miss(
    client: tk.Client, root: Path, monkeypatch: pytest.MonkeyPatch, other: str
) -> None:
    compiled.publish(client, "chat")

    if other == "package":
        monkeypatch.setattr(compiled, "distributions", lambda: [SimpleNamespace(name="torch", version="9")])
    elif other == "hardware":
        monkeypatch.setattr(compiled, "_text", lambda _: "flags: none")
    elif other == "folder":
        monkeypatch.setenv("VLLM_CACHE_ROOT", str(root / "elsewhere"))

    with pytest.raises(tk.Miss):
        compiled.fetch(client, "code" if other == "name" else "chat")


def test_a_version_under_the_name_of_the_alias_is_not_taken(client: tk.Client, root: Path) -> None:
    archive = Path(shutil.make_archive(str(root.parent / "results"), "zip", root))
    client.publish(compiled.MODEL, compiled._alias("chat"), {"results.zip": archive.read_bytes()})
    shutil.rmtree(root)

    with pytest.raises(tk.Miss, match="administrator"):
        compiled.fetch(client, "chat")
    assert read(root) == {}


def test_without_a_node_only_publishing_fails(
    root: Path, monkeypatch: pytest.MonkeyPatch, capsys: pytest.CaptureFixture[str]
) -> None:
    monkeypatch.setattr(sys, "argv", ["", "chat", "--socket", str(root / "none.sock")])
    compiled.main()
    assert "will compile by itself" in capsys.readouterr().err

    sys.argv.append("--publish")
    with pytest.raises(SystemExit, match="error"):
        compiled.main()
