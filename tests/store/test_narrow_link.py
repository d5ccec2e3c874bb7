"""A store member behind a link of 10 Mbit/s."""

import base64
import contextlib
import socket
import threading
import time

from controller_group import NAMES, ControllerGroup, encode_bytes
from harness import wait_until
from known_bugs import check_promise, mark_known_bug

BYTES_PER_S = 1_250_000
VALUE_SIZE = 7_500_000


class PeerProxy:
    """Forwards etcd's peer connections, and limits the rate of all bytes towards c3."""

    def __init__(self, group):
        self.group = group
        self.lock = threading.Lock()
        self.byte_count = 0

    def start_listener(self, name):
        """Returns the address on which the etcd of `name` must listen."""
        host, port = self.group.addresses[name, "peer"].split(":")
        listener = self.group.enter_context(socket.create_server((host, int(port))))
        address = self.group.reserve_address()
        self.start_thread(self.accept_connections, listener, name, address.split(":"))
        return address

    @staticmethod
    def start_thread(function, *arguments):
        def run_function():
            with contextlib.suppress(OSError):
                function(*arguments)

        threading.Thread(target=run_function, daemon=True).start()

    def accept_connections(self, listener, name, address):
        while True:
            self.start_thread(self.serve_client, listener.accept()[0], name, address)

    def serve_client(self, client, name, address):
        with client, socket.create_connection(address) as server:
            # A request's header X-PeerURLs has its sender's address.
            header = client.recv(4096, socket.MSG_PEEK)
            self.start_thread(self.forward_bytes, client, server, name == "c3")
            self.forward_bytes(server, client, name != "c3"
                               and self.group.addresses["c3", "peer"].encode() in header)

    def forward_bytes(self, source, destination, is_limited):
        while data := source.recv(16384):
            if is_limited:
                with self.lock:
                    self.byte_count += len(data)
                    time.sleep(len(data) / BYTES_PER_S)
            destination.sendall(data)
        destination.shutdown(socket.SHUT_RDWR)


@mark_known_bug("RST-46", depends_on_race=True)
def test_large_value_crosses_a_narrow_link_at_most_twice(tmp_path):
    def transfer_leadership(target):
        status = group.call_etcd(target, "maintenance/status")
        member_id = status["header"]["member_id"]
        for name in NAMES:
            group.send_request(name, "client", "/v3/maintenance/transfer-leadership",
                               {"targetID": member_id})
        return status.get("leader") == member_id

    def is_settled():
        return proxy.byte_count > 2 * VALUE_SIZE or "kvs" in group.call_etcd(
            "c3", "kv/range", key=encode_bytes("test/last"), serializable=True)

    with ControllerGroup(tmp_path) as group:
        proxy = PeerProxy(group)
        for name in NAMES:
            group.start_controller(name, ["--insecure", "--store-peer-listen",
                                          proxy.start_listener(name)])
        group.wait_for_voters()
        wait_until(lambda: transfer_leadership("c1"), "c1 leads")
        group.call_etcd("c1", "kv/put", key=encode_bytes("test/large"),
                        value=base64.b64encode(bytes(VALUE_SIZE)).decode())
        # A leader that does not know the end of a member's log repeats entries with each heartbeat.
        wait_until(lambda: transfer_leadership("c2"), "c2 leads")
        wait_until(lambda: proxy.byte_count > VALUE_SIZE, "the first transmission")
        group.write_value("c1", "test/last", "")
        wait_until(is_settled, "a later value or the repetitions at c3")
        check_promise(proxy.byte_count <= 2 * VALUE_SIZE, "the leader repeats the value")
