"""The switch on emulated CPUs that lack instructions of its cipher."""

import os
import pathlib
import socket
import subprocess

import pytest

PROGRAM = pathlib.Path(os.environ["ZINNIA_BINARY_DIRECTORY"]) / "zinnia-switch"


@pytest.mark.skipif(b"san_init" in PROGRAM.read_bytes(),
                    reason="QEMU cannot map a sanitizer's shadow memory")
@pytest.mark.parametrize(("model", "expected"), [("qemu64", "AES-NI, PCLMULQDQ, SSE4.2"),
                                                 ("Nehalem", "AES-NI, PCLMULQDQ"),
                                                 ("Westmere,-pclmulqdq", "PCLMULQDQ")])
def test_switch_names_the_missing_instructions(model, expected, tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as controller:
        result = subprocess.run(
            ["qemu-x86_64", "-cpu", model, PROGRAM, "--name", "s1", "--site", "a", "--machine", "a",
             "--listen", "127.0.0.1:0", "--insecure",
             "--controllers", f"127.0.0.1:{controller.getsockname()[1]}"],
            cwd=tmp_path, text=True, capture_output=True, timeout=60, check=False)
    assert result.returncode == 1
    assert f"this CPU lacks {expected}, which" in result.stderr
