"""The runbooks for a rack and a site, under the traffic of real hosts on VXLAN attachments."""

import time

import floating_address_test
import floating_test_base
import namespace_lab as lab
from namespace_test_base import run_tests
from real_traffic_test import Tenant

LOCATIONS = {"s1": "core --rack a", "s2": "core --rack a", "s3": "core --rack b",
             "s4": "core --rack b", "s5": "core --rack c", "gw1": "core",
             "s6": "metro", "s7": "metro", "s8": "metro", "gw2": "metro"}


class Cluster(floating_test_base.Cluster):
    def apply_slice(self, spec):
        for attachment in spec["attachments"]:
            attachment["gateway"] = "gw1"
        (vswitch,) = spec["vswitches"]
        del vswitch["initial_backups"]
        vswitch["site"] = "core"
        super().apply_slice(spec)


class SiteEvacuationTest(floating_test_base.FloatingTest):
    floating_interface = "underlay"
    floating_subnet = "172.16.0"
    get_underlay_address = floating_address_test.SharedSegmentTest.get_underlay_address
    connect_underlay = floating_address_test.SharedSegmentTest.connect_underlay

    def start_daemon(self, program, name, options, prefix=()):
        super().start_daemon(
            program, name, options.replace("--site core", f"--site {LOCATIONS.get(name)}"), prefix)

    def start_cluster(self):
        self.cluster = Cluster(self.cluster.binary_directory)
        lab.run_command("ip link add segment up type bridge".split())
        for host in self.gateways.values():
            self.connect_underlay(host)
            host.run_command("sysctl net.ipv4.conf.underlay.arp_ignore=1 "
                             "net.ipv4.conf.underlay.arp_announce=2")
        super().start_cluster()
        address = floating_test_base.FABRIC_ADDRESS
        for number in range(4, 9):
            self.start_daemon("zinnia-switch", f"s{number}",
                              f"--site core --controllers {address}:7481 --poll-us 0 "
                              f"--machine host{number} --listen {address}:740{number}")
        self.wait_for_switches()

    def wait_for_switches(self):
        lab.wait_until(lambda: self.cluster.count_connected_switches() == len(LOCATIONS),
                       "connected switches")

    def list_locations(self, tenant):
        """Returns those of the replicas, sorted, and then those of the attachments."""
        view = tenant.get_vswitch()
        return [*sorted(LOCATIONS[name] for name in (view["primary"], *view["backups"])),
                *(LOCATIONS[self.get_attachment(tenant, name)["gateway"]]
                  for name in ("lan", "wan"))]

    def stop_switches(self, names):
        for name in names:
            self.processes[name].kill()
        lab.wait_until(
            lambda: self.cluster.count_connected_switches() == len(LOCATIONS) - len(names),
            "disconnected switches")

    def start_switches(self, names):
        for name in names:
            self.restart_daemon(name)
        self.wait_for_switches()

    def test_a_rack_loss_and_a_site_evacuation_lose_no_packet(self):
        self.start_cluster()
        run_cli = self.cluster.run_cli
        tenant = Tenant(self, "vxlan", 4)
        home = ["core --rack a", "core --rack b", "core --rack c", "core", "core"]
        self.assertEqual(self.list_locations(tenant), home)
        for server in ("192.0.2.11", "192.0.2.12"):
            tenant.client.run_command(f"ping -c 1 -w {lab.TIMEOUT_S} {server}")
        start_time = time.time()
        tenant.start_traffic()
        flows = tenant.wait_for_traffic()

        self.stop_switches(["s1", "s2"])
        self.assertEqual(tenant.wait_for_traffic(), flows)
        lab.wait_until(lambda: "rack core/b holds a majority of the replicas of vxlan4/edge"
                       in run_cli("status")["problems"], "the rack's problem in the status")
        self.start_switches(["s1", "s2"])
        run_cli("rebalance")
        self.assertEqual(self.list_locations(tenant), home)

        drain = ("drain", "--site", "core", "--to-sites", "metro")
        plan = run_cli(*drain, "--dry-run")
        self.assertEqual([change["slice"] for change in plan["delay_changes"]], [tenant.name])
        names = run_cli(*drain)["safe_to_stop"]
        self.assertEqual(names, ["gw1", "s1", "s2", "s3", "s4", "s5"])
        self.stop_switches(names)
        self.assertEqual(self.list_locations(tenant), ["metro"] * 5)
        tenant.check_new_connection()
        self.start_switches(names)
        run_cli("uncordon", "--site", "core")
        run_cli("rebalance")
        self.assertEqual(self.list_locations(tenant), home)
        self.assertEqual(int(run_cli("get", "slice", tenant.name)["generation"]), 1)

        end_time = time.time()
        self.assertEqual(tenant.wait_for_traffic(), flows)
        (self.directory / "stop").touch()
        for host_capture in tenant.captures:
            for packets in host_capture.read_packets():
                packets[:] = [packet for packet in packets if packet.time > start_time]
        self.check_tenant(tenant, end_time)


if __name__ == "__main__":
    run_tests()
