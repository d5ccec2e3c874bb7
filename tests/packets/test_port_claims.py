"""After a NAT or a load balancer has ended, a reply reaches the subscriber who asked, or nobody."""

import os
import signal
from collections.abc import Callable

import pytest
from scapy.packet import Packet

from harness import Slice, wait_until
from nat_support import HOST, POOL, SERVER, make_udp, open_udp_flow

# The first tier has 448 of these ports, and each further one 128.
NAT = {"pool": [POOL], "ports": "1024-2047"}
SERVICE = "192.0.2.100"


def restart_all_replicas(tenant: Slice) -> None:
    view = tenant.get_vswitch()
    names = [view["primary"], *view["backups"]]
    # Between two kills, a repair could copy the state to another switch.
    restarted = tenant.cluster.restarted_switches
    for process_id in [restarted[name].pid if name in restarted
                       else tenant.cluster.find_process(name)[0] for name in names]:
        os.kill(process_id, signal.SIGSTOP)
    arguments = {name: tenant.cluster.kill_switch(name) for name in names}
    for name, command_line in arguments.items():
        tenant.cluster.launch_switch(name, command_line)
    wait_until(lambda: tenant.get_vswitch()["state_lost_at_s"] != view["state_lost_at_s"],
               "a loss of state")
    wait_until(lambda: all(switch["connected"] for switch in tenant.cluster.get_switches()),
               "all switches connected")
    tenant.wait_until_protected()


def put_spec(tenant: Slice) -> None:
    tenant.cluster.call_api("PUT", tenant.path, tenant.spec)
    tenant.wait_until_protected()


def rename_vswitch(tenant: Slice) -> None:
    vswitch = tenant.spec["vswitches"][0]
    former_name = vswitch["name"]
    vswitch["name"] += "x"
    for link in tenant.spec["links"]:
        for end in ("from", "to"):
            link[end] = link[end].replace(f"{former_name}.", f"{vswitch['name']}.")
    put_spec(tenant)


def add_nat_again(tenant: Slice) -> None:
    vswitch = tenant.spec["vswitches"][0]
    functions = vswitch["functions"]
    vswitch["functions"] = [{"meter": {}}]
    tenant.apply_spec()
    vswitch["functions"] = functions
    tenant.apply_spec()


def open_flows(tenant: Slice, subscriber: str, flow_count: int) -> set[int]:
    return {open_udp_flow(tenant, subscriber, 1000 + index) for index in range(flow_count)}


@pytest.mark.parametrize("end_nat", [restart_all_replicas, rename_vswitch, add_nat_again])
def test_a_successor_allocates_no_port_of_its_predecessors(
        create_slice: Callable[..., Slice], end_nat: Callable[[Slice], None]) -> None:
    """FN-540. The first NAT uses more than its first tier."""
    tenant = create_slice({"nat": NAT})
    lost_ports = open_flows(tenant, "10.0.0.1", 500)
    for subscriber in ("10.0.0.2", "10.0.0.3", "10.0.0.4"):
        # A move takes longer than the report of a claim, and another primary must confirm it.
        tenant.move_vswitch()
        end_nat(tenant)
        ports = open_flows(tenant, subscriber, 100)
        assert not ports & lost_ports
        with tenant.expect_drops("nat_no_mapping", len(lost_ports)):
            tenant.wan.send_packets(*[make_udp(SERVER, 53, POOL, port) for port in lost_ports])
        lost_ports |= ports


def test_after_a_loss_a_balancer_holds_only_the_ports_of_backends_with_a_conflict(
        create_slice: Callable[..., Slice]) -> None:
    """FN-841 and FN-1611."""
    service = {"protocol": "udp", "address": SERVICE, "port": 53, "backends": [{"address": HOST}]}
    tenant = create_slice({"load_balancer": {"services": [service]}})

    def forward_request(destination: str) -> Packet:
        tenant.wan.send_packets(make_udp(SERVER, 1000, destination))
        while not (packet := tenant.lan.receive_packet()).haslayer("UDP"):
            pass
        return packet

    assert forward_request(HOST).sport == 1000
    replaced_port = forward_request(SERVICE).sport
    assert replaced_port != 1000
    service["backends"] = [{"address": "10.0.0.2"}]
    tenant.apply_spec()
    restart_all_replicas(tenant)
    with tenant.expect_drops("no_state"):
        tenant.lan.send_packets(make_udp(HOST, 53, SERVER, replaced_port))
    one_way_datagram = make_udp("10.0.0.2", 53, SERVER, 30000)
    tenant.lan.send_packets(one_way_datagram)
    tenant.wan.expect_packets(one_way_datagram)
