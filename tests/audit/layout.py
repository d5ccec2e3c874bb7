"""The description of an audited cluster: its machines, and the tenants that the clients drive."""
import json
import socket
from dataclasses import dataclass
from pathlib import Path

SERVICE = ("192.0.2.10", 53)
BACKENDS = [(f"198.51.100.{index}", 5353) for index in range(1, 5)]
NAT_POOL = [f"203.0.113.{index}" for index in range(1, 9)]
VSWITCHES = ["firewall", "meter", "nat", "balancer"]
# Longer than any audit, so that no entry may expire.
IDLE_TIMEOUT_S = 86_400


@dataclass
class Machine:
    """`role` is controller, gateway, host or client. The machine binds ports from `ports`."""
    name: str
    address: str
    site: str
    role: str
    # monitor; then tunnel, or api, switch, peer, supervisor and store.
    ports: dict[str, int]

    def resolve_endpoint(self, port_name: str) -> str:
        return f"{socket.gethostbyname(self.address)}:{self.ports[port_name]}"


@dataclass
class Tenant:
    """`gateways` and `ports` give the inside attachment, then the outside one."""
    name: str
    number: int
    client: str
    gateways: list[str]
    ports: list[int]
    # The switches to which the client moves the tenant's vswitches, or none for no moves.
    targets: list[str]
    site_diversity: bool = False


@dataclass
class Layout:
    machines: dict[str, Machine]
    tenants: list[Tenant]
    packets_per_s: int
    # The machines that each client drains in turn.
    drains: dict[str, list[str]]
    switch_arguments: list[str]

    def select_machines(self, role: str) -> list[Machine]:
        return [machine for machine in self.machines.values() if machine.role == role]


def load_layout(path: Path) -> Layout:
    document = json.loads(path.read_text())
    document["machines"] = {entry["name"]: Machine(**entry) for entry in document["machines"]}
    document["tenants"] = [Tenant(**entry) for entry in document["tenants"]]
    return Layout(**document)


def build_slice_spec(layout: Layout, tenant: Tenant) -> dict:
    """Every tenant gets the same chain and the same addresses."""
    timeouts = dict.fromkeys(["udp_s", "tcp_opening_s", "tcp_established_s"], IDLE_TIMEOUT_S)
    services = [{"name": protocol, "protocol": protocol, "address": SERVICE[0], "port": SERVICE[1],
                 "backends": [{"address": address, "port": port} for address, port in BACKENDS]}
                for protocol in ("udp", "tcp")]
    functions = [
        {"firewall": {"rules": [{"action": "ACTION_ALLOW", "from": "inside"}],
                      "timeouts": {**timeouts, "udp_stream_s": IDLE_TIMEOUT_S}}},
        {"meter": {"idle_timeout_s": IDLE_TIMEOUT_S}},
        {"nat": {"pool": NAT_POOL, "timeouts": timeouts}},
        {"load_balancer": {"backend_port": "outside", "services": services, "timeouts": timeouts}},
    ]
    ends = ["clients", *(f"{name}.{port}" for name in VSWITCHES for port in ("inside", "outside")),
            "servers"]
    return {
        "name": tenant.name,
        "site_diversity": tenant.site_diversity,
        "attachments": [
            {"name": name, "gateway": gateway,
             "stream": {"listen": f"{socket.gethostbyname(layout.machines[gateway].address)}:"
                                  f"{port}",
                        "peers": [socket.gethostbyname(layout.machines[tenant.client].address)]}}
            for name, gateway, port in zip(("clients", "servers"), tenant.gateways, tenant.ports)],
        "vswitches": [{"name": name, "functions": [function]}
                      for name, function in zip(VSWITCHES, functions)],
        "links": [{"from": start, "to": end} for start, end in zip(ends[::2], ends[1::2])],
    }
