"""A gateway or a switch cannot send to a part of its underlay."""

import ctypes
import os
import socket
import time

import namespace_lab as lab
import tenant_path_test
from namespace_test_base import run_tests

ETHERNET_HEADER = bytes.fromhex("020000000001" "020000000002" "88b5")
RECORD = (60).to_bytes(4, "big") + ETHERNET_HEADER.ljust(60)
SYS_PIDFD_GETFD = 438
# For LD_PRELOAD. While the file TRIGGER_PATH exists, reading an interface takes longer than
# kMaxGatewayStall, as it does behind a contended rtnetlink lock.
SLOW_NETLINK_SOURCE = """
#include <dlfcn.h>
#include <unistd.h>
extern "C" int rtnl_link_get_kernel(void* socket, int index, const char* name, void* result) {
  if (access(TRIGGER_PATH, F_OK) == 0) {
    usleep(400'000);
  }
  return reinterpret_cast<decltype(&rtnl_link_get_kernel)>(dlsym(RTLD_NEXT, __func__))(
      socket, index, name, result);
}
"""
ADDRESS_LIFETIME_S = 2


def limit_send_buffers(process_id, byte_count):
    """Has the effect of a low net.core.wmem_max, which no network namespace can set."""
    pidfd = os.pidfd_open(process_id)
    for name in os.listdir(f"/proc/{process_id}/fd"):
        descriptor = ctypes.CDLL(None).syscall(SYS_PIDFD_GETFD, pidfd, int(name), 0)
        if descriptor < 0:
            continue
        if not os.readlink(f"/proc/self/fd/{descriptor}").startswith("socket:"):
            os.close(descriptor)
            continue
        with socket.socket(fileno=descriptor) as duplicate:
            if (duplicate.family, duplicate.type) == (socket.AF_INET, socket.SOCK_DGRAM):
                duplicate.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, byte_count)
    os.close(pidfd)


class UnderlayFaultTest(tenant_path_test.TenantPathBase):
    def setUp(self):
        super().setUp()
        self.create_slice(self.floating_port, function={"meter": {}})

    def set_carrier(self, gateway_name, state):
        lab.run_command(f"ip link set veth{self.gateways[gateway_name].index} {state}".split())

    def wait_until_ready(self, gateway_name):
        lab.wait_until(lambda: (view := self.get_lan())["ready"] and view["gateway"] == gateway_name
                       and self.has_address(gateway_name, "172.16.0.100"), f"active {gateway_name}")

    def test_a_standby_takes_over_from_a_gateway_without_a_carrier_or_a_route(self):
        self.set_carrier("gw1", "down")
        self.wait_until_ready("gw2")
        self.set_carrier("gw1", "up")
        self.standby.configure_network(f"route add unreachable {self.tenant_address}")
        self.wait_until_ready("gw1")

    def test_without_a_standby_the_attachment_is_unavailable_until_the_carrier_returns(self):
        self.set_carrier("gw2", "down")
        self.wait_for_standbys([])
        self.set_carrier("gw1", "down")
        lab.wait_until(lambda: not self.get_lan()["ready"], "report of the lost carrier")
        self.assertIn("no carrier", self.get_lan()["detail"])
        self.set_carrier("gw1", "up")
        self.wait_until_ready("gw1")

    def disconnect_standby_with_small_send_buffers(self):
        for name in self.gateways:
            lab.Cluster.apply_slice(self.cluster, {
                "name": name,
                "attachments": [{"name": side, "gateway": name,
                                 "stream": {"listen": f"unix:/run/{name}-{side}"}}
                                for side in ("lan", "wan")],
                "vswitches": [{"name": "edge", "functions": [{"meter": {}}]}],
                "links": [{"from": "lan", "to": "edge.inside"},
                          {"from": "edge.outside", "to": "wan"}]})
        self.source, sink = (self.enterContext(socket.socket(socket.AF_UNIX)) for _ in range(2))
        sink.settimeout(lab.TIMEOUT_S)
        sink.connect("/run/gw1-wan")
        self.source.connect("/run/gw1-lan")
        self.reader = self.enterContext(sink.makefile("rb"))
        for name in ("s1", "s2", "s3"):
            limit_send_buffers(self.processes[name].pid, 8192)
        self.assertEqual(lab.run_command(["ss", "-Huanm"]).count(",tb16384,"), 3)
        lab.run_command("sysctl net.ipv4.neigh.fabric.mcast_solicit=1000".split())
        self.standby.configure_network("address flush dev fabric")

    def test_probes_of_a_dead_machine_leave_send_buffer_for_other_peers(self):
        self.disconnect_standby_with_small_send_buffers()
        lab.run_command("ip neighbor flush dev fabric".split())
        for _ in range(60):
            self.source.sendall(RECORD)
            self.assertEqual(self.reader.read(len(RECORD)), RECORD)
            time.sleep(0.05)

    def test_a_briefly_cut_peer_is_probed_while_a_dead_machine_fills_its_share(self):
        self.disconnect_standby_with_small_send_buffers()
        # Longer than kMaxRecentSilence.
        time.sleep(5)
        lab.run_command("ip neighbor flush dev fabric".split())
        lab.wait_until(lambda: any(int(line.split()[2]) >= 8192 for line
                                   in lab.run_command(["ss", "-Huan"]).splitlines()),
                       "half-full send buffer")
        address = f"172.30.0.{10 + self.gateways['gw1'].index}"
        lab.run_command(f"ip route add blackhole {address}".split())
        for _ in range(20):
            self.source.sendall(RECORD)
            time.sleep(0.05)
        lab.run_command(f"ip route del blackhole {address}".split())
        self.assertEqual(self.reader.read(20 * len(RECORD)), 20 * RECORD)

    def test_a_frame_above_the_underlays_mtu_is_neither_counted_nor_traced_as_sent(self):
        frames = [ETHERNET_HEADER.ljust(size) for size in (1465, 1464)]
        client = self.enterContext(socket.socket(socket.AF_UNIX))
        client.connect("/run/acme-wan-gw1")
        # The start record.
        client.recv(16, socket.MSG_WAITALL)
        client.sendall(b"".join(len(frame).to_bytes(4, "big") + frame for frame in frames))

        def read_statistics():
            return self.cluster.run_cli("describe", "slice", "acme")["statistics"]

        def count_sent_bytes():
            return sum(int(endpoint["statistics"]["bytes_out"])
                       for endpoint in read_statistics()["endpoints"] if endpoint["name"] == "lan")

        lab.wait_until(count_sent_bytes, "egress")
        self.assertEqual(count_sent_bytes(), 1464)
        self.assertEqual(read_statistics()["drops"], {"underlay_mtu": "1"})
        traces = [self.cluster.run_cli("trace", "acme", "--from", "wan", "--hex", frame.hex())
                  for frame in frames]
        self.assertEqual([(len(trace["deliveries"]), trace["drops"]) for trace in traces],
                         [(0, {"underlay_mtu": "1"}), (1, {})])


class SlowNetlinkTest(tenant_path_test.TenantPathBase):
    def start_daemon(self, program, name, options, prefix=()):
        if name == "gw1":
            library = f"{self.directory}/slow_netlink.so"
            lab.run_command(["c++", "-shared", "-fPIC", f'-DTRIGGER_PATH="{self.directory}/slow"',
                             "-o", library, "-xc++", "-"], SLOW_NETLINK_SOURCE)
            prefix = [*prefix, "env", f"LD_PRELOAD={library}",
                      "ASAN_OPTIONS=verify_asan_link_order=0"]
        super().start_daemon(program, name, options, prefix)

    def test_a_floating_address_is_renewed_while_netlink_requests_are_slow(self):
        self.create_slice(self.floating_port)
        # A stall of gw1 on a loaded machine must not cause a takeover.
        self.cluster.run_cli("cordon", "gw2")
        self.wait_for_standbys([])
        lab.wait_until(lambda: self.has_address("gw1", "172.16.0.100"), "floating address")
        (self.directory / "slow").touch()
        time.sleep(2 * ADDRESS_LIFETIME_S)
        lab.wait_until(lambda: self.has_address("gw1", "172.16.0.100"), "renewed floating address")


if __name__ == "__main__":
    run_tests()
