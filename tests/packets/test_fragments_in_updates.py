"""An update that ends a link between two fragments of a datagram (FN-71)."""

import pytest
from scapy.layers.inet import IP, UDP, fragment

from harness import serialize_frame, wait_until

DATAGRAM_COUNT = 40
WITH_AND_WITHOUT_SHARDS = pytest.mark.parametrize("shard_count", [1, 2])


def make_chain(names, shard_count=1):
    """Returns the `vswitches` and `links` of a chain of meters from lan to wan."""
    sharding = {"sharding": {"min_shards": shard_count, "max_shards": shard_count}}
    ends = ["lan", *(f"{name}.{port}" for name in names for port in ("inside", "outside")), "wan"]
    return {"vswitches": [{"name": name, "functions": [{"meter": {}}],
                           **(sharding if shard_count > 1 else {})} for name in names],
            "links": [{"from": first, "to": second}
                      for first, second in zip(ends[::2], ends[1::2])]}


class PartialDatagrams:
    """Sends two of the three fragments of each datagram, in both directions."""

    def __init__(self, tenant):
        self.directions = [(tenant.lan, tenant.wan), (tenant.wan, tenant.lan)]
        headers = [IP(src=f"10.0.0.{index + 1}", dst="192.0.2.1") / UDP(sport=1000, dport=7000)
                   for index in range(DATAGRAM_COUNT)]
        self.whole_packets = [serialize_frame(header) for header in headers]
        self.datagrams = [list(map(serialize_frame, fragment(header / bytes(4000))))
                          for header in headers]
        for sender, receiver in self.directions:
            # A whole packet shows that the fragments before it are in the vswitch's tables.
            for fragments, whole in zip(self.datagrams, self.whole_packets):
                sender.send_packets(fragments[2], fragments[0], whole)
                receiver.expect_packets(whole)

    def expect_completion(self):
        for sender, receiver in self.directions:
            for fragments, whole in zip(self.datagrams, self.whole_packets):
                sender.send_packets(fragments[1], whole)
                receiver.expect_packets(*fragments, whole)


def apply_chain(tenant, names, shard_count=1, query=""):
    tenant.cluster.call_api("PUT", tenant.path + query,
                            {**tenant.spec, **make_chain(names, shard_count)})


@WITH_AND_WITHOUT_SHARDS
@pytest.mark.parametrize("before, after", [("b", "abc"), ("abc", "b"), ("a", "b"), ("ac", "abc")])
def test_datagrams_complete_after_the_update(create_slice, before, after, shard_count):
    tenant = create_slice(**make_chain(before, shard_count))
    datagrams = PartialDatagrams(tenant)
    apply_chain(tenant, after, shard_count)
    datagrams.expect_completion()
    tenant.wait_until_protected()
    assert not any(map(int, tenant.get_statistics()["drops"].values()))


def test_an_update_without_a_drain_counts_the_datagrams_of_a_removed_vswitch(create_slice):
    tenant = create_slice(**make_chain("a"))
    PartialDatagrams(tenant)
    apply_chain(tenant, "b", query="?allow_packet_loss=true")
    wait_until(lambda: tenant.get_drop_count("link_reset") >= 2 * DATAGRAM_COUNT, "the drops")


def test_a_later_update_completes_no_datagram_that_a_lossy_one_has_divided(create_slice):
    """MOV-900."""
    tenant = create_slice(**make_chain("b"))
    datagrams = PartialDatagrams(tenant)
    apply_chain(tenant, "ab", query="?allow_packet_loss=true")
    wait_until(lambda: len({view["health"] for view in tenant.get_view()["vswitches"]}) == 1,
               "the new vswitch")
    tenant.wait_until_protected()
    for fragments, whole in zip(datagrams.datagrams, datagrams.whole_packets):
        tenant.lan.send_packets(fragments[1], whole)
        tenant.wan.expect_packets(whole)
    apply_chain(tenant, "b")
    tenant.lan.send_packets(datagrams.whole_packets[0])
    tenant.wan.expect_packets(datagrams.whole_packets[0])
    wait_until(lambda: tenant.get_drop_count("link_reset") >= 2 * DATAGRAM_COUNT, "the drops")
