"""Numbered frames between the tenant of TenantPathBase and a client of the attachment `wan`."""

import concurrent.futures
import contextlib
import ctypes
import itertools
import socket
import threading
import time

import namespace_lab as lab

VXLAN_HEADER = bytes.fromhex("0800000000000100")
ETHERNET_HEADER = bytes.fromhex("020000000001" "020000000002" "88b5")
FRAME_INTERVAL_S = 0.01


def open_udp_socket(host):
    def open_in_namespace():
        with open(f"/run/netns/{host.name}") as namespace:
            assert ctypes.CDLL(None).setns(namespace.fileno(), 0) == 0
        return socket.socket(type=socket.SOCK_DGRAM)

    # setns() affects only the calling thread.
    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        return pool.submit(open_in_namespace).result()


def stop_receiver(thread, source):
    """After a signal, a blocked recv() would restart on the next socket with its descriptor."""
    # An unconnected UDP socket fails with ENOTCONN, but wakes its reader.
    with contextlib.suppress(OSError):
        source.shutdown(socket.SHUT_RD)
    thread.join()


class TenantTraffic:
    """A direction is "ingress" or "egress", as the attachment `lan` sees it."""

    def __init__(self, test, floating_address, frame_size=64):
        self.test, self.floating_address, self.frame_size = test, floating_address, frame_size
        self.numbers = itertools.count()
        self.received = {"ingress": [], "egress": []}
        self.endpoint = test.enterContext(open_udp_socket(test.tenant))
        self.endpoint.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        self.endpoint.bind(("", 4789))
        self.client = test.enterContext(socket.socket(socket.AF_UNIX))
        self.client.connect("/run/acme-wan-gw1")
        # The start record.
        self.client.recv(16, socket.MSG_WAITALL)
        for direction, source, size in (("ingress", self.client, 4), ("egress", self.endpoint, 8)):
            receiver = threading.Thread(target=self.receive_frames, args=(direction, source, size))
            receiver.start()
            test.addCleanup(stop_receiver, receiver, source)

    def receive_frames(self, direction, source, header_size):
        with contextlib.suppress(OSError):
            while message := source.recv(header_size + self.frame_size, socket.MSG_WAITALL):
                self.received[direction].append(int(message[header_size + len(ETHERNET_HEADER):]))

    @contextlib.contextmanager
    def send_frames(self, *directions):
        """Sends during the block, for at most lab.TIMEOUT_S. Yields the sent numbers."""
        sent, stop_event = [], threading.Event()

        def run_sender():
            deadline = time.monotonic() + lab.TIMEOUT_S
            while not stop_event.wait(FRAME_INTERVAL_S) and time.monotonic() < deadline:
                sent.append(next(self.numbers))
                frame = (ETHERNET_HEADER + b"%d" % sent[-1]).ljust(self.frame_size)
                if "ingress" in directions:
                    self.endpoint.sendto(VXLAN_HEADER + frame, (self.floating_address, 4789))
                if "egress" in directions:
                    self.client.sendall(len(frame).to_bytes(4, "big") + frame)

        with concurrent.futures.ThreadPoolExecutor(1) as pool:
            sender = pool.submit(run_sender)
            try:
                yield sent
            finally:
                stop_event.set()
            sender.result()

    @contextlib.contextmanager
    def check_delivery(self, *directions):
        """Asserts that each frame sent during the block, and 10 more, arrives exactly once."""
        with self.send_frames(*directions) as sent:
            yield
            frame_count = len(sent) + 10
            lab.wait_until(lambda: len(sent) >= frame_count, "sent frames")
            expected = sent[:frame_count]
            for direction in directions:
                received = self.received[direction]
                lab.wait_until(lambda: max(received, default=0) > expected[-1] + 10,
                               f"later {direction} frames")
                numbers = [number for number in received if expected[0] <= number <= expected[-1]]
                self.test.assertEqual(sorted(set(expected) - set(numbers)), [],
                                      f"lost {direction} frames, of {frame_count}")
                self.test.assertEqual(len(numbers), frame_count, f"duplicated {direction} frames")
