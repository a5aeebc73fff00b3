"""The known issues, in the README and on their page, and the expected failures match one to one."""

import re
from pathlib import Path

ROOT = Path(__file__).parents[2]
SECTION = (ROOT / "README.md").read_text().partition("\n## Known issues\n")[2]
SECTION += (ROOT / "docs/known-issues.md").read_text()
TESTS = re.findall(r"^- .* `([\w-]+)`$", SECTION, re.MULTILINE)


def test_each_known_issue_names_a_test() -> None:
    assert len(TESTS) == SECTION.count("\n- ")


def test_each_script_has_one_line_and_each_line_its_script() -> None:
    scripts = [path.stem for path in ROOT.glob("known_issues/*-*.py")]

    assert sorted(name for name in TESTS if "-" in name) == sorted(scripts)


def test_so_has_each_expected_failure_in_rust() -> None:
    source = "".join(path.read_text() for path in ROOT.glob("crates/**/*.rs"))
    expected = re.findall(r"/// Expected to fail\b.*?\bfn (\w+)", source, re.DOTALL)

    assert sorted(name for name in TESTS if "-" not in name) == sorted(expected)


def test_each_script_can_be_imported_without_running() -> None:
    guard = '\nif __name__ == "__main__":\n'

    assert [path.stem for path in ROOT.glob("known_issues/*-*.py") if guard not in path.read_text()] == []
