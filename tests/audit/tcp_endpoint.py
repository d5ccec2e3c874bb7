"""Chooses TCP header fields that a stateful firewall must accept under any loss and delay."""
from records import Segment

SYN, ACK = 0x02, 0x10
# Small, so that a busy connection soon leaves the span that stale firewall state admits.
WINDOW = 8192


class TcpEndpoint:
    """One end of a connection. It repeats its SYN until the peer has acknowledged it.

    It acknowledges the highest byte received, and retransmits while the peer's window is full.
    Sequence numbers do not wrap, so `initial_sequence` must be below 2 ** 31.
    """

    def __init__(self, initial_sequence: int):
        self._initial_sequence = initial_sequence
        self._next_sequence = initial_sequence + 1
        self._acknowledged = 0
        self._received = 0

    def build_segment(self, payload_length: int) -> Segment:
        if not self._acknowledged:
            return Segment(SYN | (ACK if self._received else 0), self._initial_sequence,
                           self._received)
        sequence = min(self._next_sequence, self._acknowledged + WINDOW - payload_length)
        self._next_sequence = max(self._next_sequence, sequence + payload_length)
        return Segment(ACK, sequence, self._received)

    def handle_segment(self, segment: Segment, payload_length: int) -> None:
        """The payload of a SYN is not acknowledged."""
        end = segment.sequence + (1 if segment.flags & SYN else payload_length)
        self._received = max(self._received, end)
        self._acknowledged = max(self._acknowledged, segment.acknowledgment)
