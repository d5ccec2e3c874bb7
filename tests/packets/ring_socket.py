"""A memif client in the packed mode of docs/rings.md, with the interface of a stream socket."""

import contextlib
import fcntl
import mmap
import os
import select
import socket
import struct
import time

from lane_client import LaneClient

ACK, HELLO, INIT, ADD_REGION, ADD_RING, CONNECT, CONNECTED = range(1, 8)
PACKED_MODE = 128
COOKIE = 0x3E31F20
LOG2_CAPACITY = 16
CAPACITY = 1 << LOG2_CAPACITY
# In 32-bit words from the start of a ring.
WRITE_OFFSET_INDEX, READ_OFFSET_INDEX = 32, 64
HEADER_SIZE = 384
RING_SIZE = HEADER_SIZE + CAPACITY
OFFSET_COUNT = 1 << 32
TIMEOUT_S = 60
HANDSHAKE_TIMEOUT_S = 0.2
HANDSHAKE_RETRY_INTERVAL_S = 0.5


class Ring:
    """The ring at `offset` of the only region."""

    def __init__(self, memory, offset):
        self.offset = offset
        self.interrupt = os.eventfd(0, os.EFD_NONBLOCK)
        # Unlike `struct`, a view copies each word in one access.
        self.words = memoryview(memory)[offset:offset + HEADER_SIZE].cast("I")
        self.content = memoryview(memory)[offset + HEADER_SIZE:offset + RING_SIZE]
        self.words[0] = COOKIE

    def count_unread_bytes(self):
        return (self.words[WRITE_OFFSET_INDEX] - self.words[READ_OFFSET_INDEX]) % OFFSET_COUNT

    def advance_offset(self, word_index, size):
        self.words[word_index] = (self.words[word_index] + size) % OFFSET_COUNT

    def peek_bytes(self):
        size, index = self.count_unread_bytes(), self.words[READ_OFFSET_INDEX] % CAPACITY
        first = bytes(self.content[index:index + size])
        return first + self.content[:size - len(first)]

    def write_bytes(self, data):
        """Returns the number of bytes that fit."""
        data = data[:CAPACITY - self.count_unread_bytes()]
        index = self.words[WRITE_OFFSET_INDEX] % CAPACITY
        first_size = min(len(data), CAPACITY - index)
        self.content[index:index + first_size] = data[:first_size]
        self.content[:len(data) - first_size] = data[first_size:]
        self.advance_offset(WRITE_OFFSET_INDEX, len(data))
        return len(data)


class RingSocket:
    """The constructor raises OSError unless the gateway completes the handshake in time."""

    def __init__(self, path, timeout_s=TIMEOUT_S):
        self.control = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        self.control.settimeout(timeout_s)
        self.unread_bytes = b""
        with open(os.memfd_create("rings", os.MFD_ALLOW_SEALING), "r+b") as file:
            file.truncate(2 * RING_SIZE)
            fcntl.fcntl(file, fcntl.F_ADD_SEALS, fcntl.F_SEAL_SHRINK)
            memory = mmap.mmap(file.fileno(), 0)
            self.output, self.input = Ring(memory, 0), Ring(memory, RING_SIZE)
            try:
                self.run_handshake(path, file.fileno())
            except OSError:
                self.close()
                raise

    def run_handshake(self, path, memory_descriptor):
        self.control.connect(str(path))
        self.expect_message(HELLO)
        requests = [(struct.pack("<HHIB", INIT, 0x200, 0, PACKED_MODE), []),
                    (struct.pack("<HHQ", ADD_REGION, 0, 2 * RING_SIZE), [memory_descriptor])]
        for flags, ring in ((1, self.output), (0, self.input)):
            message = struct.pack("<HHHHIB", ADD_RING, flags, 0, 0, ring.offset, LOG2_CAPACITY)
            requests.append((message, [ring.interrupt]))
        for message, descriptors in requests:
            socket.send_fds(self.control, [message.ljust(128, b"\0")], descriptors)
            self.expect_message(ACK)
        self.control.send(struct.pack("<H126x", CONNECT))
        self.expect_message(CONNECTED)

    def expect_message(self, expected_type):
        if (message := self.control.recv(128))[:2] != struct.pack("<H", expected_type):
            raise ConnectionRefusedError(message)

    def fileno(self):
        """Is readable after the gateway has written."""
        return self.input.interrupt

    def is_closed(self):
        return bool(select.select([self.control], [], [], 0)[0])

    def send(self, data):
        if size := self.output.write_bytes(data):
            # Python has no memory fence for a load of the mask.
            os.eventfd_write(self.output.interrupt, 1)
        return size

    def sendall(self, data):
        deadline = time.monotonic() + TIMEOUT_S
        while data := data[self.send(data):]:
            assert time.monotonic() < deadline, "the ring stays full"
            time.sleep(0.001)

    def recv(self, _max_size):
        """Returns all input. Like a non-blocking socket, it raises an error without any."""
        with contextlib.suppress(BlockingIOError):
            os.eventfd_read(self.input.interrupt)
        is_closed = self.is_closed()
        data = self.input.peek_bytes()
        self.input.advance_offset(READ_OFFSET_INDEX, len(data))
        if not data and not is_closed:
            raise BlockingIOError
        return data

    def read(self, size):
        """Waits for interrupts until `size` bytes have arrived."""
        while len(self.unread_bytes) < size:
            try:
                data = self.recv(size)
                assert data, "the gateway has closed the connection"
                self.unread_bytes += data
            except BlockingIOError:
                ready = select.select([self.input.interrupt, self.control], [], [], TIMEOUT_S)[0]
                assert ready, "no interrupt"
        data, self.unread_bytes = self.unread_bytes[:size], self.unread_bytes[size:]
        return data

    def close(self):
        self.control.close()
        for ring in (self.input, self.output):
            os.close(ring.interrupt)


class RingConnector:
    """Connects rarely and briefly, because the handshake with a paused gateway blocks."""

    def __init__(self):
        self.retry_times = {}

    def connect_socket(self, path):
        """Returns None if the gateway is not available."""
        if time.monotonic() < self.retry_times.get(path, 0):
            return None
        try:
            return RingSocket(path, HANDSHAKE_TIMEOUT_S)
        except OSError:
            self.retry_times[path] = time.monotonic() + HANDSHAKE_RETRY_INTERVAL_S
            return None


class RingLaneClient(LaneClient):
    def __init__(self, addresses):
        super().__init__(addresses)
        self.connector = RingConnector()

    def connect_stream(self, address):
        return self.connector.connect_socket(address)
