"""What the documentation shows is run as written."""

import re
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
PAGES = "".join(
    (ROOT / page).read_text()
    for page in ["README.md", "docs/quick-start.md", "docs/python.md", "docs/overload.md"]
)
EXAMPLES = re.findall(r"```python\n(.*?)```", PAGES, re.DOTALL)


@pytest.mark.parametrize("index", range(len(EXAMPLES)))
def test_an_example_runs(index: int) -> None:
    exec(EXAMPLES[index], {})


def test_the_demo_runs_to_its_end() -> None:
    subprocess.run([sys.executable, ROOT / "examples/demo.py"], stdin=subprocess.DEVNULL, check=True)
