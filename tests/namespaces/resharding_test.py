"""curl, iperf3 and ping through a firewall, a NAT and a load balancer that split and merge."""

import concurrent.futures
import os
import time

from namespace_test_base import run_tests
from real_traffic_test import CaptureTest, Tenant

# Of each of the two operations.
OPERATION_COUNT = int(os.environ.get("ZINNIA_TEST_SPLIT_COUNT", 10))


class ShardedTenant(Tenant):
    def add_sharding(self):
        """The pool grows too, so the client may be paired with the address of another bucket."""
        vswitch = self.spec["vswitches"][0]
        vswitch["sharding"] = {"min_shards": 1, "max_shards": 4, "automatic": False}
        vswitch["functions"] = [{"nat": {"pool": ["192.0.2.64/30"]}} if "nat" in function
                                else function for function in vswitch["functions"]]
        del vswitch["initial_switch"], vswitch["initial_backups"]
        self.test.cluster.apply_slice(self.spec)

    def split_and_merge_repeatedly(self):
        """Opens a new connection after each operation."""
        for _ in range(OPERATION_COUNT):
            for command, shard_count in (("split", 4), ("merge", 1)):
                operation = self.test.cluster.run_cli(command, f"{self.name}/edge",
                                                      "--shards", str(shard_count))
                self.test.assertGreater(int(operation["moves"][0]["entries_copied"]), 4)
                self.test.assertEqual(len(self.get_vswitch()["shards"]), shard_count)
                self.check_new_connection()


class ReshardingTest(CaptureTest):
    def test_connections_lose_no_packet_in_splits_and_merges(self):
        tenants = [ShardedTenant(self, *path) for path in (("tap", 4), ("vxlan", 4), ("vxlan", 6))]
        for tenant in tenants:
            tenant.start_traffic()
        with concurrent.futures.ThreadPoolExecutor(len(tenants)) as pool:
            flows = list(pool.map(Tenant.wait_for_traffic, tenants))
            list(pool.map(ShardedTenant.add_sharding, tenants))
            list(pool.map(ShardedTenant.split_and_merge_repeatedly, tenants))
            end_time = time.time()
            self.assertEqual(list(pool.map(Tenant.wait_for_traffic, tenants)), flows)
        (self.directory / "stop").touch()
        for tenant in tenants:
            with self.subTest(tenant.name):
                self.check_tenant(tenant, end_time)


if __name__ == "__main__":
    run_tests()
