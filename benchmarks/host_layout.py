"""Divides the output of `zinnia-lab expand` among hosts. Every host computes the same layout."""

import dataclasses
import fnmatch
import itertools
import pathlib
from typing import Any

SWITCH_BASE_PORT = 7500
API_PORT = 7480
CONTROL_PORT = 7481
STORE_CLIENT_PORT = 7482
STORE_PEER_PORT = 7483  # The store's supervisor takes the next one.
RESULTS_PORT = 7485
SIDES = ("client", "server")


@dataclasses.dataclass
class Daemon:
    role: str
    name: str
    options: list[str]
    nice_increment: int = 0


@dataclasses.dataclass
class Attachment:
    host: str
    # The values of `stream.listen` and of a TrafficPath.
    listen: str
    address: str


@dataclasses.dataclass
class Region:
    hosts: list[str]
    site_pattern: str = "*"


def assign_hosts(switches: list[dict[str, Any]], regions: list[Region]) -> dict[str, str]:
    """Returns each switch's host.

    A site goes to the region with the fewest sites among those whose pattern matches it. Machines
    go to the region's hosts in turn. Those with a gateway have their own turn, because they carry
    the most traffic.
    """
    site_counts = [0] * len(regions)
    region_indexes = {}
    for site in dict.fromkeys(switch["site"] for switch in switches):
        matching_indexes = [index for index, region in enumerate(regions)
                            if fnmatch.fnmatchcase(site, region.site_pattern)]
        if not matching_indexes:
            raise ValueError(f"no pattern of --switch-hosts matches site {site}")
        region_indexes[site] = min(matching_indexes, key=site_counts.__getitem__)
        site_counts[region_indexes[site]] += 1
    gateway_machines = {item["machine"] for item in switches if "--gateway" in item["options"]}
    host_cycles = [{has_gateway: itertools.cycle(region.hosts) for has_gateway in (False, True)}
                   for region in regions]
    sites_by_machine = {switch["machine"]: switch["site"] for switch in switches}
    hosts_by_machine = {
        machine: next(host_cycles[region_indexes[site]][machine in gateway_machines])
        for machine, site in sites_by_machine.items()}
    return {switch["name"]: hosts_by_machine[switch["machine"]] for switch in switches}


class HostLayout:
    """Each controller host runs one replica.

    Hosts are IPv4 addresses. A host keeps its files in the subdirectory of `directory` that has its
    address as the name.
    """

    def __init__(self, scenario: dict[str, Any], regions: list[Region],
                 controller_hosts: list[str], directory: pathlib.Path) -> None:
        self.switches = scenario["switches"]
        self.tenants = scenario["tenants"]
        self.controller_names = {host: f"c{number}"
                                 for number, host in enumerate(controller_hosts, start=1)}
        self.directory = directory
        self.hosts_by_switch = assign_hosts(self.switches, regions)

    def list_controller_endpoints(self, port: int) -> list[str]:
        return [f"{host}:{port}" for host in self.controller_names]

    def list_daemons(self, host: str) -> list[Daemon]:
        daemons = []
        if name := self.controller_names.get(host):
            daemons.append(Daemon("controller", name, [
                "--cluster", ",".join(f"{member}={address}:{STORE_PEER_PORT}"
                                      for address, member in self.controller_names.items()),
                "--data-directory", str(self.directory / host / "data"),
                "--api-listen", f"{host}:{API_PORT}", "--switch-listen", f"{host}:{CONTROL_PORT}",
                "--store-client-listen", f"{host}:{STORE_CLIENT_PORT}"]))
        switches = (item for item in self.switches if self.hosts_by_switch[item["name"]] == host)
        for port, switch in enumerate(switches, start=SWITCH_BASE_PORT):
            daemons.append(Daemon("switch", switch["name"], [
                *switch["options"], "--listen", f"{host}:{port}",
                "--controllers", ",".join(self.list_controller_endpoints(CONTROL_PORT))],
                switch["nice"]))
        return daemons

    def locate_attachment(self, spec: dict[str, Any], name: str) -> Attachment:
        """One generator connects to all gateways of an attachment, so they must share a host."""
        item = next(item for item in spec["attachments"] if item["name"] == name)
        gateways = item.get("gateways") or [item["gateway"]]
        hosts = {self.hosts_by_switch.get(gateway) for gateway in gateways}
        if (host := hosts.pop()) is None or hosts:
            raise ValueError(f"attachment {spec['name']}/{name} needs a `gateway`, or `gateways` "
                             "that are all on one machine")
        socket = f"unix:{self.directory / host}/{spec['name']}.{name}"
        if item["gateway"]:
            return Attachment(host, socket, socket)
        sockets = ",".join(f"{socket}.{gateway}" for gateway in gateways)
        return Attachment(host, socket + ".{gateway}",
                          f"lanes:{sockets}" if item.get("all_active") else sockets)

    def list_slices(self) -> list[dict[str, Any]]:
        return [{**spec, "attachments": [
            {"stream": {"listen": self.locate_attachment(spec, item["name"]).listen}, **item}
            for item in spec["attachments"]]}
            for spec in (tenant["slice"] for tenant in self.tenants)]

    def list_traffic(self, host: str, rate_factor: float) -> list[dict[str, Any]]:
        """Returns every tenant's TenantTraffic, with only the addresses that are on `host`."""
        def resolve_path(spec: dict[str, Any], path: dict[str, Any]) -> dict[str, Any]:
            ends = {side: self.locate_attachment(spec, path[side]) for side in SIDES}
            return {"weight": path.get("weight", 1),
                    **{side: end.address for side, end in ends.items() if end.host == host}}

        def scale_rate(profile: dict[str, Any]) -> dict[str, Any]:
            return {**profile, "packets_per_s": profile.get("packets_per_s", 0) * rate_factor}

        return [{"id": tenant_id, "profile": scale_rate(tenant["traffic"]),
                 "paths": [resolve_path(tenant["slice"], path) for path in tenant["paths"]]}
                for tenant_id, tenant in enumerate(self.tenants, start=1) if "traffic" in tenant]

    def list_generators(self) -> set[tuple[str, str]]:
        """Returns the host and the side of each generator process."""
        return {(self.locate_attachment(tenant["slice"], path[side]).host, side)
                for tenant in self.tenants if "traffic" in tenant
                for path in tenant["paths"] for side in SIDES}
