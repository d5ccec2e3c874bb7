"""The files of an audit: JSON lines for API calls and faults, and binary packet events."""
import json
import socket
import struct
import threading
from pathlib import Path
from typing import Iterator, NamedTuple

SENT, SENT_UNSOLICITED, RECEIVED, RECEIVED_CORRUPT, CONNECTED = range(5)
INSIDE, OUTSIDE = range(2)
EVENT_FORMAT = struct.Struct("<BBdHIIQQHBII")


class Segment(NamedTuple):
    """The fields of a TCP header."""
    flags: int
    sequence: int
    acknowledgment: int


class Event(NamedTuple):
    """`side` is the attachment. `tenant`, `flow` and `sequence` are those of the payload.

    `tcp_flags` is 0 in a UDP frame. CONNECTED means that the client begins to use a gateway, and
    has its index in `flow`.
    """
    kind: int
    side: int
    time: float
    tenant: int = 0
    flow: int = 0
    sequence: int = 0
    source: int = 0
    destination: int = 0
    length: int = 0
    tcp_flags: int = 0
    tcp_sequence: int = 0
    tcp_acknowledgment: int = 0

    def get_segment(self) -> Segment:
        return Segment(self.tcp_flags, self.tcp_sequence, self.tcp_acknowledgment)


def encode_endpoint(address: str, port: int) -> int:
    return int.from_bytes(socket.inet_aton(address), "big") << 16 | port


def read_events(path: Path) -> Iterator[Event]:
    return map(Event._make, EVENT_FORMAT.iter_unpack(path.read_bytes()))


def read_json_lines(path: Path) -> list[dict]:
    return [json.loads(line) for line in path.read_text().splitlines()]


class JsonLog:
    """Appends one line per record, from any thread."""

    def __init__(self, path: Path):
        self._file = path.open("a", buffering=1)
        self._lock = threading.Lock()

    def append(self, **record) -> None:
        with self._lock:
            self._file.write(json.dumps(record, separators=(",", ":")) + "\n")
