"""curl, iperf3 and ping over TAP and VXLAN, while both gateways restart in place."""

import time

import namespace_lab as lab
from namespace_test_base import run_tests
from real_traffic_test import CaptureTest, Tenant


class GatewayRestartTest(CaptureTest):
    restart_count = 30

    def restart_gateway(self, name):
        (log_path,) = self.directory.rglob(f"{name}.log")
        lab.restart_gateway(self.cluster.find_switch_pid(name), log_path)

    def test_restarts_lose_nothing(self):
        # The two VXLAN slices share each gateway's sockets.
        tenants = [Tenant(self, "tap", 4), Tenant(self, "vxlan", 4), Tenant(self, "vxlan", 6)]
        for tenant in tenants:
            tenant.start_traffic()
        flows = [tenant.wait_for_traffic() for tenant in tenants]
        for index in range(self.restart_count):
            self.restart_gateway(f"gw{index % 2 + 1}")
            for tenant in tenants:
                tenant.check_new_connection()
        end_time = time.time()
        self.assertEqual([tenant.wait_for_traffic() for tenant in tenants], flows)
        (self.directory / "stop").touch()
        for tenant in tenants:
            with self.subTest(tenant.name):
                self.check_tenant(tenant, end_time)


if __name__ == "__main__":
    run_tests()
