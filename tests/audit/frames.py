"""Builds and verifies the audit's UDP and TCP frames."""
import random
import struct

from records import RECEIVED, RECEIVED_CORRUPT, Event
from tcp_endpoint import WINDOW

ETHERNET_HEADER = bytes.fromhex("020000000002" "020000000001" "0800")
IDENTITY_FORMAT = struct.Struct("!HII")
TCP, UDP = 6, 17
PAYLOAD_OFFSETS = {TCP: 54, UDP: 42}
PADDING = random.Random(1).randbytes(2048)


def get_protocol(event: Event) -> int:
    return TCP if event.tcp_flags else UDP


def sum_words(data: bytes) -> int:
    """The one's complement sum of 16-bit words, which is 0 if `data` includes its checksum."""
    return int.from_bytes(data + bytes(len(data) % 2), "big") % 0xFFFF


def build_payload(event: Event, length: int) -> bytes:
    start = event.sequence % 256
    return (IDENTITY_FORMAT.pack(event.tenant, event.flow, event.sequence)
            + PADDING[start:start + length - IDENTITY_FORMAT.size])


def build_frame(event: Event) -> bytes:
    protocol = get_protocol(event)
    transport_length = event.length - 34
    addresses = struct.pack("!II", event.source >> 16, event.destination >> 16)
    ip_start = struct.pack("!BBHHHBB", 0x45, 0, 20 + transport_length, 0, 0x4000, 64, protocol)
    # The transport bytes before and after the checksum.
    head = struct.pack("!HH", event.source & 0xFFFF, event.destination & 0xFFFF)
    tail = build_payload(event, event.length - PAYLOAD_OFFSETS[protocol])
    if protocol == TCP:
        head += struct.pack("!IIBBH", event.tcp_sequence, event.tcp_acknowledgment, 0x50,
                            event.tcp_flags, WINDOW)
        tail = bytes(2) + tail
    else:
        head += struct.pack("!H", transport_length)
    transport_sum = sum_words(addresses + struct.pack("!HH", protocol, transport_length) + head
                              + tail)
    return b"".join((
        ETHERNET_HEADER, ip_start, struct.pack("!H", -sum_words(ip_start + addresses) % 0xFFFF),
        addresses, head, struct.pack("!H", 0xFFFF - transport_sum), tail))


def parse_frame(frame: bytes, side: int, time: float) -> Event:
    """A frame is corrupt unless every byte, checksums included, follows from its fields."""
    protocol = TCP if frame[23:24] == bytes([TCP]) else UDP
    if len(frame) < PAYLOAD_OFFSETS[protocol] + IDENTITY_FORMAT.size:
        return Event(RECEIVED_CORRUPT, side, time, length=len(frame))
    source, destination, source_port, destination_port = struct.unpack_from("!IIHH", frame, 26)
    event = Event(RECEIVED, side, time,
                  *IDENTITY_FORMAT.unpack_from(frame, PAYLOAD_OFFSETS[protocol]),
                  source << 16 | source_port, destination << 16 | destination_port, len(frame),
                  *((frame[47], *struct.unpack_from("!II", frame, 38)) if protocol == TCP else ()))
    expected = build_frame(event)
    # One's complement has two encodings of zero. Only UDP prescribes one of them.
    if protocol == TCP and frame[50:52] == bytes(2):
        frame = frame[:50] + b"\xff\xff" + frame[52:]
    is_intact = (frame[:24] == expected[:24] and frame[26:] == expected[26:]
                 and sum_words(frame[14:34]) == 0)
    return event if is_intact else event._replace(kind=RECEIVED_CORRUPT)
