"""A controller rejoins while each lookup of a name in --cluster takes 5 s, or with new names.

Each test runs this file as a program, in network and mount namespaces of its own.
"""

import os
import pathlib
import shutil
import socket
import struct
import subprocess
import sys
import threading

import pytest

from controller_group import NAMES, ControllerGroup
from harness import wait_until

LOOKUP_DELAY_S = 5


def answer_queries(server, is_slow):
    """Resolves every name to 127.0.0.1."""
    while True:
        query, client = server.recvfrom(512)
        question = query[12:query.index(0, 12) + 5]
        is_ipv4 = question[-4:-2] == b"\0\1"
        reply = (query[:2] + struct.pack("!5H", 0x8180, 1, is_ipv4, 0, 0) + question
                 + is_ipv4 * struct.pack("!HHHIHI", 0xC00C, 1, 1, 60, 4, socket.INADDR_LOOPBACK))
        threading.Timer(LOOKUP_DELAY_S * is_slow.is_set(), server.sendto, (reply, client)).start()


def start_name_server(directory):
    """Returns an event that delays the answers once it is set."""
    (directory / "resolv.conf").write_text("nameserver 127.0.0.1\noptions timeout:30\n")
    subprocess.run(["mount", "--bind", directory / "resolv.conf", "/etc/resolv.conf"], check=True)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    server, is_slow = socket.socket(type=socket.SOCK_DGRAM), threading.Event()
    server.bind(("127.0.0.1", 53))
    threading.Thread(target=answer_queries, args=(server, is_slow), daemon=True).start()
    return is_slow


def set_peer_domain(group, domain):
    for name in NAMES:
        port = group.addresses[name, "peer"].split(":")[1]
        group.addresses[name, "peer"] = f"{name}.{domain}:{port}"


def restart_with_new_names(directory):
    start_name_server(directory)
    with ControllerGroup(directory) as group:
        set_peer_domain(group, "old.test")
        group.start_controllers(*NAMES)
        group.wait_for_voters()
        group.stop_controllers("c3")
        set_peer_domain(group, "new.test")
        group.start_controllers("c3")
        wait_until(lambda: "voting in generation" in group.read_log("c3"), "the vote of c3")
        (directory / "outcome").write_text("joined")


def restart_with_slow_lookups(directory):
    is_slow = start_name_server(directory)
    with ControllerGroup(directory) as group:
        set_peer_domain(group, "zinnia.test")
        group.start_controllers(*NAMES)
        group.wait_for_voters()
        group.stop_controllers("c3")
        etcd_log = directory / "c3/store/etcd.log"
        etcd_log.write_text("")
        is_slow.set()
        group.start_controllers("c3")

        def get_outcome():
            if "voting in generation" in group.read_log("c3"):
                return "joined"
            return "dial tcp: lookup" in etcd_log.read_text() and "lookup timeout in etcd"

        # Before it connects, etcd spends up to 30 s on lookups that compare the members' URLs.
        wait_until(lambda: "joining the store" in group.read_log("c3"), "the start of the join")
        wait_until(etcd_log.read_text, "the first message of etcd")
        (directory / "outcome").write_text(wait_until(get_outcome, "a join or a lookup timeout"))


@pytest.mark.parametrize("scenario", [restart_with_slow_lookups, restart_with_new_names])
def test_controller_rejoins(tmp_path, scenario):
    user_options = [] if os.geteuid() == 0 else ["--map-root-user"]
    subprocess.run(["unshare", *user_options, "--net", "--mount", sys.executable, "-B",
                    __file__, tmp_path, scenario.__name__], check=True)
    outcome = (tmp_path / "outcome").read_text()
    shutil.rmtree(tmp_path)
    assert outcome == "joined"


if __name__ == "__main__":
    globals()[sys.argv[2]](pathlib.Path(sys.argv[1]))
