"""Racks and sites, whose gateways share floating addresses for real hosts on VXLAN attachments."""

import floating_address_test
import floating_test_base
import namespace_lab as lab


class Cluster(floating_test_base.Cluster):
    def apply_slice(self, spec):
        for attachment in spec["attachments"]:
            attachment["gateway"] = "gw1"
        (vswitch,) = spec["vswitches"]
        del vswitch["initial_backups"]
        vswitch["site"] = "core"
        super().apply_slice(spec)


class SitesTest(floating_test_base.FloatingTest):
    # The value of --site, with any --rack, for gw1, gw2 and the switches from s1 on.
    locations = {}
    cluster_class = Cluster
    floating_interface = "underlay"
    floating_subnet = "172.16.0"
    get_underlay_address = floating_address_test.SharedSegmentTest.get_underlay_address
    connect_underlay = floating_address_test.SharedSegmentTest.connect_underlay

    def start_daemon(self, program, name, options, prefix=()):
        options = options.replace("--site core", f"--site {self.locations.get(name)}")
        super().start_daemon(program, name, options, prefix)

    def start_cluster(self):
        self.cluster = self.cluster_class(self.cluster.binary_directory)
        lab.run_command("ip link add segment up type bridge".split())
        for host in self.gateways.values():
            self.connect_underlay(host)
            host.run_command("sysctl net.ipv4.conf.underlay.arp_ignore=1 "
                             "net.ipv4.conf.underlay.arp_announce=2")
        super().start_cluster()
        address = floating_test_base.FABRIC_ADDRESS
        for number in range(4, len(self.locations) - 1):
            self.start_daemon("zinnia-switch", f"s{number}",
                              f"--site core --controllers {address}:7481 --poll-us 0 "
                              f"--machine host{number} --listen {address}:{7400 + number}")
        self.wait_for_switches()

    def wait_for_switches(self):
        lab.wait_until(lambda: self.cluster.count_connected_switches() == len(self.locations),
                       "connected switches")

    def list_locations(self, tenant):
        """Returns those of the replicas, sorted, and then those of the attachments."""
        view = tenant.get_vswitch()
        return [*sorted(self.locations[name] for name in (view["primary"], *view["backups"])),
                *(self.locations[self.get_attachment(tenant, name)["gateway"]]
                  for name in ("lan", "wan"))]

    def stop_switches(self, names):
        for name in names:
            self.processes[name].kill()
        expected_count = len(self.locations) - len(names)
        lab.wait_until(lambda: self.cluster.count_connected_switches() == expected_count,
                       "disconnected switches")

    def start_switches(self, names):
        for name in names:
            self.restart_daemon(name)
        self.wait_for_switches()
