"""A group of three gateways behind an FRR router with ECMP, and Linux hosts that use it."""

import json
import pathlib
import tempfile

import namespace_lab as lab
from floating_route_test import BgpTest
from numbered_flows import NumberedFlows

ANYCAST_ADDRESS = "172.31.0.100"
# As in docs/gateway-groups.md.
GATEWAY_CONFIG = """
route-map anycast permit 10
 match interface zinnia-anycast
router bgp {number}
 no bgp ebgp-requires-policy
 neighbor {router} remote-as external
 address-family ipv4 unicast
  redistribute connected route-map anycast
"""
ROUTER_CONFIG = """
router bgp 65000
 no bgp ebgp-requires-policy
 bgp bestpath as-path multipath-relax
"""


class AnycastTest(BgpTest):
    gateway_names = ("gw1", "gw2", "gw3")

    def setUp(self):
        self.directory = pathlib.Path(tempfile.mkdtemp(dir=self.root_directory))
        super().setUp()
        self.addCleanup(lab.run_command, "umount -n /etc/group".split())
        # The hash covers the outer addresses, protocol and ports. Policy 1 would use that of the
        # tenant's socket, which a veth preserves.
        self.router.run_command("sysctl net.ipv4.fib_multipath_hash_policy=3 "
                                "net.ipv4.fib_multipath_hash_fields=0x37")
        for host in self.gateways.values():
            self.connect_underlay(host)
            self.start_gateway_frr(host, GATEWAY_CONFIG)
        self.start_frr(self.router, ROUTER_CONFIG + "".join(
            f" neighbor {self.get_underlay_address(host)} remote-as external\n"
            for host in self.gateways.values()))
        self.addCleanup(lab.run_command, "ip link delete fabric".split())
        self.start_cluster()
        self.cluster.apply_slice = self.apply_slice
        self.specs = {}
        self.flows = []

    def get_floating_address(self, attachment_number):
        return ANYCAST_ADDRESS

    def connect_underlay(self, host, router=None):
        super().connect_underlay(host, router)
        # After a timeout, TCP would change its outer source port, and so begin another flow.
        host.run_command("sysctl net.core.txrehash=0")

    def apply_slice(self, spec, gateway_names=gateway_names):
        for attachment in spec["attachments"]:
            attachment.pop("gateway", None)
            attachment["vxlan"].pop("floating_interface", None)
            attachment.update(gateways=gateway_names, all_active=True)
        self.specs[spec["name"]] = spec
        self.cluster.run_cli("apply", "--wait", "-f", "-", input_text=json.dumps(spec))

    def wait_for_next_hops(self, *expected):
        def list_next_hops():
            words = self.router.run_command(f"ip route show {ANYCAST_ADDRESS}").split()
            return {name for name, host in self.gateways.items()
                    if self.get_underlay_address(host) in words}

        lab.wait_until(lambda: list_next_hops() == set(expected), f"route via {expected}")

    def wait_for_ping(self, client, address):
        client.run_command("sh -c", f"until ping -c 1 -W 1 {address}; do :; done")

    def start_flows(self, name, client, server, server_address):
        self.wait_for_next_hops(*self.gateways)
        self.wait_for_ping(client, server_address)
        self.flows.append(NumberedFlows(self, name, client, server, server_address))
        self.wait_for_flows()

    def start_routed_flows(self):
        client, server, _ = self.create_path("routed", "vxlan", [{"meter": {}}])
        self.start_flows("routed", client, server, "192.0.2.11")

    def start_bridged_flows(self):
        """The slice has two shards."""
        hosts = {name: self.host_class("vxlan", self.host_cpus) for name in ("lan", "wan")}
        self.apply_slice({
            "name": "bridged",
            "attachments": [{"name": name, **host.get_attachment_kind(0)}
                            for name, host in hosts.items()],
            "vswitches": [{"name": "edge", "functions": [{"meter": {}}],
                           "sharding": {"min_shards": 2, "max_shards": 2}}],
            "links": [{"from": "lan", "to": "edge.inside"}, {"from": "edge.outside", "to": "wan"}]})
        for number, host in enumerate(hosts.values(), 2):
            host.connect_device(0)
            host.configure_network(f"address add 10.0.0.{number}/24 dev eth0")
        self.start_flows("bridged", *hosts.values(), "10.0.0.3")

    def wait_for_flows(self):
        for flows in self.flows:
            flows.wait_for_progress()

    def check_flows_are_intact(self):
        self.wait_for_flows()
        for flows in self.flows:
            self.assertEqual(flows.find_inversions(), {}, flows.log_path)
            self.assertEqual(flows.find_gaps(), {}, flows.log_path)

    def read_lanes(self, slice_name):
        view = self.cluster.run_cli("get", "slice", slice_name)["attachments"][0]
        return {lane["gateway"]: lane for lane in view["lanes"]}
