"""Somebody has decided, for each setting and variable of SGLang, whether the namespace has it."""

import re
from pathlib import Path

import sglang
from harness.models import TINY
from sglang.srt.environ import EnvField, Envs
from sglang.srt.runtime_context import get_context
from tensorkeel.engines.sglang_settings import names_setting, names_variable

READ = re.compile(r'(?:environ\.get\(|environ\[|getenv\(|_env_var\()\s*"([A-Z][A-Z0-9_]+)"')


def classes():
    with get_context().override_server_args(model_path=str(TINY)):
        settings = get_context().resolved_server_args_dict()
    variables = {name for name, field in vars(Envs).items() if isinstance(field, EnvField)}
    for file in Path(sglang.__file__).parent.glob("srt/**/*.py"):
        variables.update(READ.findall(file.read_text()))
    return {name: names_setting(name) for name in settings} | {it: names_variable(it) for it in variables}


def test_each_is_in_the_class_that_was_chosen_for_it():
    """After an upgrade of SGLang, read what each new one does, and add it to the file."""
    _, named, left_out = re.split(r"(?m)^#.*$", Path(__file__).with_name("sglang_settings.txt").read_text())

    assert classes() == dict.fromkeys(named.split(), True) | dict.fromkeys(left_out.split(), False)
