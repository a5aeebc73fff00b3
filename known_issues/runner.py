"""Runs one script, so that nothing of it is left afterwards, and tells what its end means."""

import contextlib
import functools
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass
from enum import StrEnum
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
LOGS = ROOT / "target/known-issues"
PATH = os.pathsep.join([os.environ["PATH"], "/usr/sbin", "/sbin", str(ROOT / ".tools/network/bin")])
SLOW_SECONDS = 170
# No race causes these. The script uses a name, an argument or a flag that is gone.
GONE_FROM_PYTHON = r"(Import|ModuleNotFound|Syntax|Name|Attribute|Type)Error: (?!.*NoneType)"
GONE_FROM_COMMANDS = r"error: (unexpected argument|unrecognized subcommand|invalid value) "
# Everything in these ends with their first process, which is the shell.
NAMESPACES = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
# SIOCSIFFLAGS with IFF_UP, since `ip` may be missing.
LOOPBACK = """import fcntl, socket, struct
fcntl.ioctl(socket.socket(), 0x8914, struct.pack("16sH22x", b"lo", 1))"""
ISOLATED = [*NAMESPACES, "sh", "-c", '"$0" -c "$1" || exit 2; shift; "$@"; exit $?', sys.executable, LOOPBACK]


class Verdict(StrEnum):
    SHOWN = "BUG SHOWN"
    NOT_SHOWN = "not shown"
    NO_SCENE = "no scene"
    BROKE = "broke"
    DECAYED = "DECAYED"
    TIMED_OUT = "timed out"
    NOT_RUN = "not run"


@dataclass
class Outcome:
    verdict: Verdict
    last_line: str
    seconds: float = 0


class Script:
    """A file of this folder, with what its comments `# Seconds:` and `# Needs:` say."""

    def __init__(self, path: Path) -> None:
        notes = dict(re.findall(r"^# (Seconds|Needs): (.+)$", path.read_text(), re.MULTILINE))
        self.path, self.name = path, path.stem
        self.seconds = int(notes.get("Seconds", 30))
        self.needs = [need for need in notes.get("Needs", "").split() if need != "nothing"]
        self.python = ROOT / "engines/run" if "engines" in self.needs else sys.executable

    def import_problem(self) -> str | None:
        """Why it cannot be imported, if that can be tried here."""
        if "engines" in self.needs and not is_at_hand("engines"):
            return None
        line = [self.python, "-Bc", f"__import__({self.name!r})"]
        try:
            done = subprocess.run(line, cwd=self.path.parent, capture_output=True, text=True, timeout=15)
        except subprocess.TimeoutExpired:
            return None
        return last_line(done.stderr) if done.returncode == 1 else None


class Runner:
    def __init__(self, deadline: float, runs_slow: bool) -> None:
        self.deadline, self.runs_slow = deadline, runs_slow

    def run(self, script: Script) -> Outcome:
        if obstacle := self.obstacle(script):
            problem = script.import_problem()
            return Outcome(Verdict.DECAYED, problem) if problem else Outcome(Verdict.NOT_RUN, obstacle)
        LOGS.mkdir(parents=True, exist_ok=True)
        log, began = LOGS / f"{script.name}.log", time.monotonic()
        status = self.status_of(script, log)
        output = log.read_text(errors="replace")
        return Outcome(verdict_of(status, output), last_line(output)[:240], time.monotonic() - began)

    def stop(self) -> None:
        self.deadline = 0

    def obstacle(self, script: Script) -> str | None:
        if script.seconds > SLOW_SECONDS and not self.runs_slow:
            return f"it takes about {script.seconds} s, and so needs --slow"
        if lacking := [need for need in script.needs if not is_at_hand(need)]:
            return f"it needs {' and '.join(lacking)}"
        if time.monotonic() + script.seconds > self.deadline:
            return "no time was left: raise --budget"
        return None

    def status_of(self, script: Script, log: Path) -> int | None:
        # This ends it even if we are killed.
        backstop = ["timeout", "--signal=KILL", f"{max(self.deadline - time.monotonic(), 0) + 5:.0f}"]
        command = [*backstop, *(ISOLATED if is_at_hand("root") else []), script.python, "-Bu", script.path]
        # A cache on disk needs a drive, which /tmp may not be on.
        scratch = tempfile.mkdtemp(dir="/var/tmp")
        os.chmod(scratch, 0o755)
        variables = {name: value for name, value in os.environ.items() if "proxy" not in name.lower()}
        variables |= {"PATH": PATH, "TMPDIR": scratch, "KNOWN_ISSUES_DEADLINE": str(self.deadline)}
        with log.open("w") as output:
            process = subprocess.Popen(
                command,
                cwd=ROOT,
                env=variables,
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                start_new_session=True,
            )
        # It is not reaped before its group is killed, so that the number is still its own.
        while not (has_ended := os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT)):
            if time.monotonic() > self.deadline:
                break
            time.sleep(0.1)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()
        shutil.rmtree(scratch, ignore_errors=True)
        return process.returncode if has_ended else None


def last_line(output: str) -> str:
    return (output.strip().splitlines() or [""])[-1]


def verdict_of(status: int | None, output: str) -> Verdict:
    if (status and re.match(GONE_FROM_PYTHON, last_line(output))) or re.search(GONE_FROM_COMMANDS, output):
        return Verdict.DECAYED
    # Python also exits with 1 on an exception, which shows nothing about the bug.
    if status == 1 and re.search(r"(?<!:\n)^Traceback ", output, re.MULTILINE):
        return Verdict.BROKE
    verdicts = {0: Verdict.NOT_SHOWN, 1: Verdict.SHOWN, 2: Verdict.NO_SCENE, None: Verdict.TIMED_OUT}
    return verdicts.get(status, Verdict.BROKE)


@functools.cache
def is_at_hand(need: str) -> bool:
    if need == "root":
        can_try = os.geteuid() == 0 and is_at_hand("unshare")
        return can_try and subprocess.run([*ISOLATED, "true"], capture_output=True).returncode == 0
    if need == "engines":
        return (ROOT / ".tools/engines/bin/python").exists()
    if need in ("kernels", "peft"):
        return any(ROOT.glob(f".tools/engines/lib/*/site-packages/{need}"))
    if need == "RELEASE_CHECKOUT":
        return need in os.environ
    return shutil.which(need, path=PATH) is not None
