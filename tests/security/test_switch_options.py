"""A switch reads its numbers as decimal, and advertises only a usable address."""

import pytest

from security_support import run_program

# Port 0 fails the last check of the options, so the switch never starts.
ARGUMENTS = ["--name", "s1", "--site", "core", "--machine", "m1", "--tls-directory", "/missing",
             "--listen", "127.0.0.1:0", "--controllers", "127.0.0.1:1",
             "--advertise", "127.0.0.1:0"]


@pytest.mark.parametrize("arguments, expected_error", [
    ([], "cannot send to port 0"),
    (["--mtu", "01500"], "cannot send to port 0"),
    (["--batch-interval-us", "0600"], "600 not in range")])
def test_the_first_invalid_value_is_refused(arguments, expected_error):
    result = run_program("zinnia-switch", *ARGUMENTS, *arguments)
    assert result.returncode == 2
    assert expected_error in result.stderr
