"""Shows each bug that the README or docs/known-issues.md lists. Run it through `make test-known-issues`.

Every file with a hyphen in its name is a script that sets a scene on real processes. It exits with 1 if it
has shown its bug, with 0 if it has not, and with 2 if it could not set its scene. It can also be run by
itself, from the project's root, and most take `--control`, which leaves the trigger out. Its output is kept
in target/known-issues.

Many of them are races, so only a script that has decayed fails the run: one that cannot be imported, or uses
a name or a flag that is gone. When a bug is fixed, give it an ordinary test, and delete its script and its
line.
"""

from pathlib import Path

import pytest
from runner import Script, Verdict

SCRIPTS = [Script(path) for path in sorted(Path(__file__).parent.glob("*-*.py"))]


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="a known issue")
@pytest.mark.parametrize("script", SCRIPTS, ids=lambda script: script.name)
def test_is_fixed(script, outcomes):
    outcome = outcomes[script.name].result()
    if outcome.verdict == Verdict.DECAYED:
        pytest.fail(outcome.last_line, pytrace=False)
    if outcome.verdict not in (Verdict.SHOWN, Verdict.NOT_SHOWN):
        pytest.skip(f"{outcome.verdict}: {outcome.last_line}")
    assert outcome.verdict != Verdict.SHOWN, outcome.last_line
