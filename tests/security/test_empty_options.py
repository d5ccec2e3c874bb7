"""A daemon refuses an empty value, which an unset shell variable produces."""

import pytest

from security_support import run_program


@pytest.mark.parametrize("program, arguments", [
    ("zinnia-switch", ["--insecure="]),
    ("zinnia-controller", ["--insecure="]),
    ("zinnia-controller", ["--store-restore", ""]),
    ("zinnia-controller", ["--store-restore="]),
    ("zinnia-controller", ["--store-endpoints", ""])])
def test_an_empty_value_is_refused(program, arguments):
    result = run_program(program, *arguments)
    assert result.returncode != 0
    assert f'the value after "{arguments[0]}" is empty' in result.stderr
