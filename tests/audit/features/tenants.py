"""The audit's chain of functions, with shards, lanes, a router or other slice settings."""
import dataclasses

from features.network import ANYCAST_ADDRESS, CLIENT_ADDRESS
from layout import Layout, Tenant, build_slice_spec, get_vxlan_remote_port

# By port index. A tenant with a router has the third, for the clients with odd addresses.
ATTACHMENT_NAMES = ["clients", "servers", "branch"]
GATEWAY_MAC_ADDRESS = "02:00:00:00:00:02"
# By port index: the gateways' address and that of the tenant's next hop, if the tenant is routed.
ROUTED_ADDRESSES = [("100.64.0.1", "100.64.0.2"), ("100.64.1.1", "100.64.1.2")]
CLIENT_ADDRESS_COUNT = 128
MANUAL_SHARDING = {"min_shards": 1, "max_shards": 4, "automatic": False}


@dataclasses.dataclass
class FeatureTenant(Tenant):
    """`kind` is stream, stream_lanes, vxlan_lanes or routed_vxlan_lanes."""
    # Of every vswitch.
    sharding: dict | None = None
    site: str | None = None
    # Further keys of the slice.
    settings: dict = dataclasses.field(default_factory=dict)
    nat_settings: dict = dataclasses.field(default_factory=dict)
    # Of VXLAN attachments. Above 0 it permits drops, also after a stall of this machine.
    queue_delay_ms: int = 0
    packets_per_s: int = 1000
    # Its stream attachments use memif.
    has_rings: bool = False
    # Of its first attachment.
    contract: dict | None = None
    # The module of scrambler.c, if two vswitches before the balancer run it.
    scrambler_module: str = ""

    def has_router(self) -> bool:
        return len(self.gateways) == len(ATTACHMENT_NAMES)

    def has_lanes(self) -> bool:
        return self.kind != "stream"

    def list_all_gateways(self) -> list[str]:
        return [name for index in range(len(self.gateways)) for name in self.list_gateways(index)]


def build_tenant(number: int, *gateway_lists: str, **fields) -> FeatureTenant:
    """Each of `gateway_lists` names the gateways of one attachment, separated by spaces."""
    names = [gateways.split() for gateways in gateway_lists]
    return FeatureTenant(
        f"tenant{number}", number, "client", [gateways[0] for gateways in names],
        [5000 + 10 * number + index for index in range(len(names))], [],
        standbys=[gateways[1:] for gateways in names], **fields)


def get_ring_path(tenant: FeatureTenant, index: int, gateway: str) -> str:
    """The result is relative to the directory of the case."""
    return f"ring{tenant.ports[index]}-{gateway}"


def build_attachment_spec(tenant: FeatureTenant, index: int) -> dict:
    gateways, port = tenant.list_gateways(index), tenant.ports[index]
    spec = {"name": ATTACHMENT_NAMES[index],
            **({"gateways": gateways} if gateways[1:] else {"gateway": gateways[0]})}
    if tenant.contract and index == 0:
        spec["contract"] = tenant.contract
    if tenant.has_lanes():
        spec["all_active"] = True
    if tenant.has_rings:
        listen = f"unix:./{get_ring_path(tenant, index, '{gateway}')}"
        return {**spec, "stream": {"listen": listen, "memif": True}}
    if tenant.kind.startswith("stream"):
        return {**spec, "stream": {"listen": f"0.0.0.0:{port}", "peers": ["10.0.0.0/8"]}}
    if tenant.kind == "routed_vxlan_lanes":
        address, next_hop = ROUTED_ADDRESSES[index]
        spec.update(addresses=[f"{address}/24"], next_hops=[next_hop],
                    mac_address=GATEWAY_MAC_ADDRESS)
    return {**spec, "queue_delay_ms": tenant.queue_delay_ms, "vxlan": {
        "vni": port, "listen": ANYCAST_ADDRESS,
        "remote": f"{CLIENT_ADDRESS}:{get_vxlan_remote_port(tenant, index)}"}}


def build_router_spec() -> dict:
    return {"router": {
        "ports": [{"name": name} for name in ("clients", "branch", "uplink")],
        "routes": [{"prefixes": ["0.0.0.0/0"], "port": "uplink"}] + [
            {"prefixes": [f"10.1.0.{number}/32" for number in range(first, 256, 2)], "port": port}
            for first, port in enumerate(("clients", "branch"))]}}


def build_scrambler_spec(tenant: FeatureTenant, encoding_port: int) -> dict:
    return {"program": {"module": tenant.scrambler_module, "shard_key": "SHARD_KEY_ADDRESS_PAIR",
                        "constants": [{"name": "encoding_port", "value": str(encoding_port)}]}}


def build_feature_spec(layout: Layout, tenant: FeatureTenant) -> dict:
    """clients (and branch - router) - edge: firewall, meter, NAT - balancer - servers."""
    *edge_functions, balancer = (
        vswitch["functions"][0] for vswitch in build_slice_spec(
            layout, dataclasses.replace(tenant, kind="stream"))["vswitches"])
    edge_functions[-1]["nat"].update(tenant.nat_settings)
    functions = {"edge": edge_functions, "balancer": [balancer]}
    ends = ["clients", "edge.inside", "edge.outside", "balancer.inside", "balancer.outside",
            "servers"]
    settings = tenant.settings
    if tenant.scrambler_module:
        functions.update(encoder=[build_scrambler_spec(tenant, 1)],
                         decoder=[build_scrambler_spec(tenant, 2)])
        ends[3:3] = ["encoder.inside", "encoder.outside", "decoder.inside", "decoder.outside"]
        settings = {**settings, "limits": {"program_cpu": 0.5}}
    if tenant.has_router():
        functions["router"] = [build_router_spec()]
        ends[:1] = ["clients", "router.clients", "branch", "router.branch", "router.uplink"]
    options = {key: value for key, value in (("sharding", tenant.sharding), ("site", tenant.site))
               if value}
    return {
        "name": tenant.name, **settings,
        "attachments": [build_attachment_spec(tenant, index)
                        for index in range(len(tenant.gateways))],
        "vswitches": [{"name": name, "functions": chain, **options}
                      for name, chain in functions.items()],
        "links": [{"from": start, "to": end} for start, end in zip(ends[::2], ends[1::2])]}
