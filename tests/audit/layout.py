"""The description of an audited cluster: its machines, and the tenants that the clients drive."""
import json
import socket
from dataclasses import dataclass, field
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
    # Of both attachments: stream, tap or vxlan.
    kind: str = "stream"
    # The further gateways of each attachment.
    standbys: list[list[str]] = field(default_factory=lambda: [[], []])
    # Multiplies the layout's packet rate.
    rate_factor: int = 1
    has_live_updates: bool = False

    def list_gateways(self, side: int) -> list[str]:
        return [self.gateways[side], *self.standbys[side]]

    def list_all_gateways(self) -> list[str]:
        return self.list_gateways(0) + self.list_gateways(1)


@dataclass
class Layout:
    machines: dict[str, Machine]
    tenants: list[Tenant]
    packets_per_s: int
    # The machines that each client drains in turn.
    drains: dict[str, list[str]]
    switch_arguments: list[str]
    # The site that a client consolidates, spreads and rebalances in turn.
    consolidations: dict[str, str] = field(default_factory=dict)
    # From the end of one drain to the next.
    drain_interval_s: float = 3

    def select_machines(self, role: str) -> list[Machine]:
        return [machine for machine in self.machines.values() if machine.role == role]


def load_layout(path: Path) -> Layout:
    document = json.loads(path.read_text())
    document["machines"] = {entry["name"]: Machine(**entry) for entry in document["machines"]}
    document["tenants"] = [Tenant(**entry) for entry in document["tenants"]]
    return Layout(**document)


def get_tap_name(tenant: Tenant, side: int) -> str:
    return f"audit{tenant.ports[side]}"


def get_vxlan_remote_port(tenant: Tenant, side: int) -> int:
    return tenant.ports[side] + 1000


def build_attachment_spec(layout: Layout, tenant: Tenant, side: int) -> dict:
    gateways, port = tenant.list_gateways(side), tenant.ports[side]
    client, gateway = (socket.gethostbyname(layout.machines[name].address)
                       for name in (tenant.client, gateways[0]))
    if tenant.standbys[side]:
        return {"gateways": gateways, "stream": {"listen": f"0.0.0.0:{port}", "peers": [client]}}
    settings = {"stream": {"listen": f"{gateway}:{port}", "peers": [client]},
                "tap": {"name": get_tap_name(tenant, side)},
                "vxlan": {"vni": port, "listen": f"{gateway}:{port}", "mtu": 1500,
                          "remote": f"{client}:{get_vxlan_remote_port(tenant, side)}"}}
    return {"gateway": gateways[0], tenant.kind: settings[tenant.kind]}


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
        "attachments": [{"name": name, **build_attachment_spec(layout, tenant, side)}
                        for side, name in enumerate(("clients", "servers"))],
        "vswitches": [{"name": name, "functions": [function]}
                      for name, function in zip(VSWITCHES, functions)],
        "links": [{"from": start, "to": end} for start, end in zip(ends[::2], ends[1::2])],
    }
