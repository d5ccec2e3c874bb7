"""Builds and verifies the audit's UDP frames."""
import random
import struct

from records import RECEIVED, RECEIVED_CORRUPT, Event

ETHERNET_HEADER = bytes.fromhex("020000000002" "020000000001" "0800")
IDENTITY_FORMAT = struct.Struct("!HII")
PAYLOAD_OFFSET = 42
PADDING = random.Random(1).randbytes(2048)


def sum_words(data: bytes) -> int:
    """The one's complement sum of 16-bit words, which is 0 if `data` includes its checksum."""
    return int.from_bytes(data + bytes(len(data) % 2), "big") % 0xFFFF


def build_payload(tenant: int, flow: int, sequence: int, frame_length: int) -> bytes:
    start = sequence % 256
    padding_length = frame_length - PAYLOAD_OFFSET - IDENTITY_FORMAT.size
    return IDENTITY_FORMAT.pack(tenant, flow, sequence) + PADDING[start:start + padding_length]


def build_frame(event: Event) -> bytes:
    payload = build_payload(event.tenant, event.flow, event.sequence, event.length)
    udp_length = 8 + len(payload)
    addresses = struct.pack("!II", event.source >> 16, event.destination >> 16)
    ip_start = struct.pack("!BBHHHBB", 0x45, 0, 20 + udp_length, 0, 0x4000, 64, 17)
    udp_start = struct.pack("!HHH", event.source & 0xFFFF, event.destination & 0xFFFF, udp_length)
    udp_sum = sum_words(addresses + struct.pack("!HH", 17, udp_length) + udp_start + payload)
    return b"".join((
        ETHERNET_HEADER, ip_start, struct.pack("!H", -sum_words(ip_start + addresses) % 0xFFFF),
        addresses, udp_start, struct.pack("!H", 0xFFFF - udp_sum), payload))


def parse_frame(frame: bytes, side: int, time: float) -> Event:
    """A frame is corrupt unless every byte, checksums included, follows from its fields."""
    if len(frame) < PAYLOAD_OFFSET + IDENTITY_FORMAT.size:
        return Event(RECEIVED_CORRUPT, side, time, length=len(frame))
    source, destination, source_port, destination_port = struct.unpack_from("!IIHH", frame, 26)
    event = Event(RECEIVED, side, time, *IDENTITY_FORMAT.unpack_from(frame, PAYLOAD_OFFSET),
                  source << 16 | source_port, destination << 16 | destination_port, len(frame))
    expected = build_frame(event)
    # One's complement has two encodings of an IP header checksum of zero.
    is_intact = (frame[:24] == expected[:24] and frame[26:] == expected[26:]
                 and sum_words(frame[14:34]) == 0)
    return event if is_intact else event._replace(kind=RECEIVED_CORRUPT)
