"""With ZINNIA_TEST_TRANSFERS=COUNT, any test runs with splits and merges between its steps."""

import functools
import ipaddress
import os

from harness import Slice


def count_max_shards(vswitch):
    """A NAT allows one shard per pool address, and an exact policer for all traffic allows none."""
    count = 4
    for function in vswitch.get("functions", ()):
        if "nat" in function:
            count = min(count, sum(ipaddress.ip_network(prefix).num_addresses
                                   for prefix in function["nat"]["pool"]))
        if "policer" in function and not function["policer"].get("per_subscriber"):
            return 0
    return count


class ReshardedSlice(Slice):
    """Splits and merges its vswitches before each of the first COUNT calls of send_packets().

    Most state thereby passes through another shard, while packets of different flows keep their
    order, on which many tests depend.
    """

    def __init__(self, cluster, spec):
        self.remaining_count = int(os.environ["ZINNIA_TEST_TRANSFERS"])
        for vswitch in spec["vswitches"]:
            if (count := count_max_shards(vswitch)) > 1:
                vswitch["sharding"] = {"min_shards": 1, "max_shards": count, "automatic": False}
        super().__init__(cluster, spec)
        for attachment in self.attachments.values():
            attachment.send_packets = functools.partial(self.reshard_and_send,
                                                        attachment.send_packets)

    def reshard_and_send(self, send_packets, *packets):
        self.remaining_count -= 1
        for vswitch in self.spec["vswitches"]:
            if self.remaining_count >= 0 and "sharding" in vswitch:
                run_resharding(self, "split", vswitch["name"], vswitch["sharding"]["max_shards"])
                run_resharding(self, "merge", vswitch["name"], 1)
        send_packets(*packets)


def run_resharding(tenant, kind, name, shard_count):
    operation = tenant.cluster.call_api("POST", "operations", {
        kind: {"slice": tenant.spec["name"], "vswitch": name, "shards": shard_count}})
    operation = tenant.cluster.call_api("GET", f"operations/{operation['id']}?wait_s=50")
    assert operation["state"] == "STATE_SUCCEEDED", operation["detail"]
