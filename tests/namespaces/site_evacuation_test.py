"""A rack's loss and a site's evacuation, under the traffic of real hosts on VXLAN attachments."""

import time

import namespace_lab as lab
import sites_test_base
from namespace_test_base import run_tests
from real_traffic_test import Tenant


class SiteEvacuationTest(sites_test_base.SitesTest):
    locations = {"s1": "core --rack a", "s2": "core --rack a", "s3": "core --rack b",
                 "s4": "core --rack b", "s5": "core --rack c", "gw1": "core",
                 "s6": "metro", "s7": "metro", "s8": "metro", "gw2": "metro"}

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
