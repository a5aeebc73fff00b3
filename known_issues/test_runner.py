"""The runner tells a script that has decayed from one that has lost a race."""

import time

import pytest
from runner import Runner, Script, Verdict


@pytest.mark.parametrize(
    ("source", "verdict"),
    [
        ("raise SystemExit(1)", Verdict.SHOWN),
        ("import gone", Verdict.DECAYED),
        ("import tensorkeel; tensorkeel.gone()", Verdict.DECAYED),
        ("import subprocess; subprocess.run(['.venv/bin/tensorkeel', '--gone'])", Verdict.DECAYED),
        ("# Seconds: 9999\nimport gone", Verdict.DECAYED),
        ("# Seconds: 9999", Verdict.NOT_RUN),
        ("{}.get('owner').name", Verdict.BROKE),
        ("raise TimeoutError", Verdict.BROKE),
    ],
)
def test_only_what_no_race_can_cause_counts_as_decay(source, verdict, tmp_path):
    path = tmp_path / "a-sample.py"
    path.write_text(source)

    assert Runner(time.monotonic() + 600, runs_slow=False).run(Script(path)).verdict == verdict
