"""Builds programs with `zinnia`, and sends the packets of counter.c."""

import functools
import json
import os
import pathlib
import struct
import subprocess
from typing import Any

from scapy.layers.inet import IP, UDP

from harness import serialize_frame

PROGRAM_DIRECTORY = pathlib.Path(__file__).parent / "programs"
EXAMPLE_DIRECTORY = pathlib.Path(__file__).parents[2] / "examples" / "programs"
PAYLOAD_OFFSET = 42
LIMITS = {"program_cpu": 0.5}


def run_zinnia(*arguments: Any, environment: dict[str, str] | None = None,
               check: bool = True) -> subprocess.CompletedProcess[str]:
    program = pathlib.Path(os.environ["ZINNIA_BINARY_DIRECTORY"]) / "zinnia"
    result = subprocess.run([program, *arguments], env=environment, capture_output=True, text=True,
                            check=False)
    assert not check or result.returncode == 0, result.stderr
    return result


@functools.cache
def build_module(file_name: str, function: str = "") -> str:
    output = run_zinnia("program", "build", "-o", "json", PROGRAM_DIRECTORY / file_name,
                        *(["--function", function] if function else []))
    return json.loads(output.stdout)["module"]


@functools.cache
def make_counted_frame(source_index: int, word_count: int = 4) -> bytes:
    return serialize_frame(IP(src=f"10.0.{source_index // 256}.{source_index % 256}",
                              dst="192.0.2.1") / UDP(chksum=0) / bytes(8 * word_count))


def read_words(frame: bytes) -> tuple[int, ...]:
    return struct.unpack_from("<4Q", frame, PAYLOAD_OFFSET)
