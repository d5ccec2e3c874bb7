"""Attachments move and fail over between gateways on the hosts' segment, by gratuitous ARP."""

import floating_test_base
import namespace_lab as lab
from namespace_test_base import run_tests


class SharedSegmentFixture(floating_test_base.FloatingTest):
    floating_interface = "underlay"
    floating_subnet = "172.16.0"

    def get_underlay_address(self, host):
        return f"172.16.0.{host.index}"

    def connect_underlay(self, host):
        lab.run_command(f"ip link add veth{host.index} master segment up type veth "
                        f"peer name underlay netns {host.name}".split())
        host.configure_network(f"""
            address add {self.get_underlay_address(host)}/24 dev underlay
            link set underlay up""")

    def create_segment(self):
        lab.run_command("ip link add segment up type bridge".split())
        for host in self.gateways.values():
            self.connect_underlay(host)
            host.run_command("sysctl net.ipv4.conf.underlay.arp_ignore=1 "
                             "net.ipv4.conf.underlay.arp_announce=2")


class SharedSegmentTest(SharedSegmentFixture):
    def test_moves_lose_nothing_and_connections_survive_takeovers(self):
        self.create_segment()
        self.start_cluster()
        self.check_moves_and_takeovers()


if __name__ == "__main__":
    run_tests()
