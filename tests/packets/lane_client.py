"""A client of an all-active stream attachment, as docs/lanes.md describes it."""

import dataclasses
import errno
import itertools
import socket
import struct

OPEN, START, STOP, BARRIER, FLUSH, CLOSE, LOST, FENCE = range(1, 9)
LANE_RECORD = struct.Struct("!BQI")
LENGTH = struct.Struct("!I")


class Connection:
    def __init__(self, stream):
        self.socket = stream
        self.input, self.output = bytearray(), bytearray()
        self.lane_id = self.session = 0
        self.is_started = False

    def queue_body(self, body):
        self.output += LENGTH.pack(len(body)) + body

    def exchange_bytes(self):
        """Returns False once the connection has ended."""
        try:
            del self.output[:self.socket.send(self.output)]
        except OSError:
            pass
        try:
            data = self.socket.recv(1 << 20)
        except OSError as error:
            return isinstance(error, BlockingIOError)
        self.input += data
        return bool(data)

    def take_body(self):
        end = LENGTH.size + int.from_bytes(self.input[:LENGTH.size], "big")
        if len(self.input) < end:
            return None
        body = bytes(self.input[LENGTH.size:end])
        del self.input[:end]
        return body


@dataclasses.dataclass
class Flow:
    connection: Connection | None = None
    # The record whose echo lets the flow leave `connection`.
    request: bytes | None = None
    frames: list = dataclasses.field(default_factory=list)


class LaneClient:
    def __init__(self, addresses):
        self.addresses = addresses
        self.connections = {}
        self.flows = {}
        self.closed_sessions = {}
        self.unanswered_losses = set()
        self.flush_numbers = itertools.count()

    def list_started_gateways(self):
        return sorted(name for name, lane in self.connections.items() if lane.is_started)

    def send_frame(self, flow_index, frame):
        self.flows.setdefault(flow_index, Flow()).frames.append(frame)

    def poll_connections(self):
        """Yields each received frame with the name of its gateway."""
        for name in self.addresses.keys() - self.connections.keys():
            self.open_connection(name)
        for index, flow in self.flows.items():
            self.advance_flow(index, flow)
        for name, connection in list(self.connections.items()):
            if name in self.connections and not connection.exchange_bytes():
                self.close_connection(name)
            while name in self.connections and (body := connection.take_body()):
                if len(body) == LANE_RECORD.size:
                    self.handle_record(connection, body)
                else:
                    yield name, body

    def connect_stream(self, address):
        """Returns None if the gateway is not available."""
        stream = socket.socket(socket.AF_INET if isinstance(address, tuple) else socket.AF_UNIX)
        stream.setblocking(False)
        if stream.connect_ex(address) not in (0, errno.EINPROGRESS):
            stream.close()
            return None
        return stream

    def open_connection(self, name):
        if not (stream := self.connect_stream(self.addresses[name])):
            return
        self.connections[name] = Connection(stream)
        for body in (LANE_RECORD.pack(OPEN, 0, 1), *self.unanswered_losses):
            self.connections[name].queue_body(body)

    def close_connection(self, name):
        connection = self.connections.pop(name)
        connection.socket.close()
        if connection.session:
            loss = LANE_RECORD.pack(LOST, connection.lane_id, connection.session)
            self.report_loss(loss)
            for flow in self.flows.values():
                if flow.connection is connection:
                    flow.request = loss

    def report_loss(self, body):
        self.unanswered_losses.add(body)
        for connection in self.connections.values():
            connection.queue_body(body)

    def advance_flow(self, index, flow):
        names = self.list_started_gateways()
        if flow.request or not names:
            return
        selected = self.connections[names[index % len(names)]]
        if flow.connection not in (None, selected):
            flow.request = LANE_RECORD.pack(FLUSH, 0, next(self.flush_numbers))
            flow.connection.queue_body(flow.request)
            return
        for frame in flow.frames:
            selected.queue_body(frame)
        flow.connection, flow.frames = selected, []

    def handle_record(self, connection, body):
        kind, lane_id, number = LANE_RECORD.unpack(body)
        if kind == OPEN:
            connection.lane_id, connection.session = lane_id, number
        elif kind in (START, STOP):
            connection.is_started = kind == START
        elif kind == BARRIER:
            connection.queue_body(body)
        elif kind == CLOSE:
            self.closed_sessions[lane_id] = max(number, self.closed_sessions.get(lane_id, 0))
        elif kind == LOST:
            self.unanswered_losses.discard(LANE_RECORD.pack(FENCE, lane_id, number))
        elif kind == FENCE:
            fence, body = body, LANE_RECORD.pack(LOST, lane_id, number)
            if body in self.unanswered_losses:
                self.report_loss(fence)
        self.unanswered_losses.discard(body)
        for flow in self.flows.values():
            if flow.request == body:
                flow.connection = flow.request = None
        for name, other in list(self.connections.items()):
            if 0 < other.session <= self.closed_sessions.get(other.lane_id, 0):
                self.close_connection(name)
