"""Builds what a guest boots: Debian's modules and tools from .tools/guests, and this checkout's programs."""

import json
import os
import re
import shutil
import subprocess
from pathlib import Path

CHECKOUT = Path(__file__).resolve().parent.parent
DEBIAN = CHECKOUT / ".tools/guests"
LIBRARIES = [DEBIAN / "lib/x86_64-linux-gnu", DEBIAN / "usr/lib/x86_64-linux-gnu"]
MODULES = [
    "virtio_pci",
    "virtio_net",
    "virtio_console",
    "crc32_generic",
    "rdma_rxe",
    "crc32c_generic",
    "ext4",
    "brd",
]
# The programs and test suites that go in, by their names in Cargo and whether they are tests.
PROGRAMS = {
    ("tensorkeel", False): "tensorkeel",
    ("guest_engine", False): "guest_engine",
    ("tensorkeel_verbs", True): "verbs_tests",
    ("tensorkeel_node", True): "node_tests",
    ("transport", True): "transport_tests",
}


def unpacked(program: Path) -> list[str]:
    """The command that runs `program` with the unpacked libraries, whichever this machine has."""
    loader = next(DEBIAN.glob("**/x86_64-linux-gnu/ld-linux-x86-64.so.2"))
    return [str(loader), "--library-path", ":".join(map(str, LIBRARIES)), str(program)]


def kernel() -> Path:
    """It has Soft-RoCE as a module."""
    return next(DEBIAN.glob("boot/vmlinuz-*"))


def compile_programs() -> dict[str, Path]:
    """With the features of `make test`, so that either finds the other's build."""
    command = [
        "cargo",
        "test",
        "--workspace",
        "--locked",
        "--no-run",
        "--message-format=json-render-diagnostics",
    ]
    output = subprocess.run(command, cwd=CHECKOUT, check=True, stdout=subprocess.PIPE).stdout
    built = [message for message in map(json.loads, output.splitlines()) if message.get("executable")]
    paths = {(it["target"]["name"], it["profile"]["test"]): Path(it["executable"]) for it in built}
    return {name: paths[target] for target, name in PROGRAMS.items()}


def build(programs: dict[str, Path], folder: Path) -> Path:
    """Returns an initramfs, which it makes in `folder`."""
    root = folder / "root"
    etcd = os.environ.get("TENSORKEEL_ETCD") or shutil.which("etcd") or CHECKOUT / ".tools/etcd"
    tools = {name: next(DEBIAN.glob(f"**/*bin/{name}")) for name in ["busybox", "rdma", "mke2fs"]}
    provider = next(DEBIAN.glob("**/libibverbs/librxe-rdmav*.so"))
    linked = {f"bin/{name}": path for name, path in {**programs, **tools, "etcd": Path(etcd)}.items()}
    linked[f"lib/{provider.name}"] = provider
    files = {
        **linked,
        **{f"lib/{it.name}": it for path in linked.values() for it in _libraries_of(path)},
        **{f"modules/{number:02}-{it.name}": it for number, it in enumerate(_modules())},
        "lib64/ld-linux-x86-64.so.2": Path(unpacked(provider)[0]),
        "etc/libibverbs.d/rxe.driver": DEBIAN / "etc/libibverbs.d/rxe.driver",
        "init": CHECKOUT / "guests/init",
    }
    for name, source in files.items():
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(source, root / name)
    names = "\n".join(sorted(str(path.relative_to(root)) for path in root.rglob("*"))).encode()
    with (image := folder / "initramfs").open("wb") as out:
        subprocess.run(
            [tools["busybox"], "cpio", "-o", "-H", "newc"], input=names, stdout=out, cwd=root, check=True
        )
    shutil.rmtree(root)
    return image


def _libraries_of(program: Path) -> list[Path]:
    loader, *rest = unpacked(program)
    # It fails for a static program, which needs none.
    listed = subprocess.run([loader, "--list", *rest], capture_output=True, text=True).stdout
    return [Path(path) for path in re.findall(r"=> (/.*) \(0x", listed)]


def _modules() -> list[Path]:
    """Each comes after those that it depends on."""
    known = {path.stem.replace("-", "_"): path for path in DEBIAN.glob("**/modules/*/kernel/**/*.ko")}
    ordered: list[Path] = []

    def add(name: str) -> None:
        path = known[name.replace("-", "_")]
        if path not in ordered:
            depends = re.findall(rb"\0depends=([^\0]*)", path.read_bytes())[0].decode()
            for other in filter(None, depends.split(",")):
                add(other)
            ordered.append(path)

    for name in MODULES:
        add(name)
    return ordered
