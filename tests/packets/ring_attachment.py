"""The harness's attachment, for rings."""

from harness import Attachment, wait_until
from ring_socket import RingSocket


class RingAttachment(Attachment):
    def __init__(self, path):
        self.gateway_addresses = set()
        self.socket = self.reader = RingSocket(path)

    def wait_for_unread_input(self, size):
        wait_until(lambda: self.socket.input.count_unread_bytes() >= size, f"{size} unread bytes")

    def close_socket(self):
        self.socket.close()
