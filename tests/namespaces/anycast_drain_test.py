"""Gateways leave and join a group under traffic. ZINNIA_DRAIN_COUNT sets how often."""

import os
import time

import anycast_test_base
import namespace_lab as lab
import real_traffic_test
from namespace_test_base import run_tests

DRAIN_COUNT = int(os.environ.get("ZINNIA_DRAIN_COUNT", "4"))


class AnycastDrainTest(anycast_test_base.AnycastTest):
    def drain_gateway(self, name):
        self.cluster.run_cli("drain", name)
        self.restart_daemon(name)

    def read_group(self):
        (group,) = self.cluster.run_cli("get", "gateway-groups")["groups"]
        return [(view["name"], view["is_announcing"], view["lane_count"])
                for view in group["gateways"]]

    def test_additions_and_drains_lose_nothing(self):
        self.start_routed_flows()
        self.start_bridged_flows()
        tenant = real_traffic_test.Tenant(self, "vxlan", 4)
        for address in real_traffic_test.BACKENDS[4]:
            self.wait_for_ping(tenant.client, address)
        start_time = time.time()
        tenant.start_traffic()
        connections = tenant.wait_for_traffic()

        for index in range(DRAIN_COUNT):
            name = self.gateway_names[index % len(self.gateways)]
            self.drain_gateway(name)
            self.wait_for_next_hops(*self.gateways.keys() - {name})
            tenant.check_new_connection()
            self.cluster.run_cli("uncordon", name)
            self.wait_for_next_hops(*self.gateways)
            tenant.check_new_connection()
        for name in self.gateways:
            lab.restart_gateway(self.processes[name].pid, self.directory / f"{name}.log")
        for spec in self.specs.values():
            self.apply_slice(spec, ["gw2"])
        self.wait_for_next_hops("gw2")
        lab.wait_until(lambda: self.read_group() == [("gw2", True, 6)], "removal of the lanes")
        for spec in self.specs.values():
            self.apply_slice(spec)
        self.wait_for_next_hops(*self.gateways)

        end_time = time.time()
        self.assertEqual(tenant.wait_for_traffic(), connections)
        self.check_flows_are_intact()
        (self.directory / "stop").touch()
        for host_capture in tenant.captures:
            for packets in host_capture.read_packets():
                packets[:] = [packet for packet in packets if packet.time > start_time]
        self.check_tenant(tenant, end_time)


if __name__ == "__main__":
    run_tests()
