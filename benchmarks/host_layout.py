"""Divides the output of `zinnia-lab expand` among hosts. Every host computes the same layout."""

import dataclasses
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


class HostLayout:
    """The scenario's sites go to `regions` in turn, and their machines to the region's hosts in
    turn. Each controller host runs one replica.

    Hosts are IPv4 addresses. A host keeps its files in the subdirectory of `directory` that has its
    address as the name.
    """

    def __init__(self, scenario: dict[str, Any], regions: list[list[str]],
                 controller_hosts: list[str], directory: pathlib.Path) -> None:
        self.switches = scenario["switches"]
        self.tenants = scenario["tenants"]
        self.controller_names = {host: f"c{number}"
                                 for number, host in enumerate(controller_hosts, start=1)}
        self.directory = directory
        sites_by_machine = {switch["machine"]: switch["site"] for switch in self.switches}
        hosts_by_site = dict(zip(dict.fromkeys(sites_by_machine.values()),
                                 itertools.cycle([itertools.cycle(hosts) for hosts in regions])))
        hosts_by_machine = {machine: next(hosts_by_site[site])
                            for machine, site in sites_by_machine.items()}
        self.hosts_by_switch = {switch["name"]: hosts_by_machine[switch["machine"]]
                                for switch in self.switches}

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

    def locate_attachment(self, spec: dict[str, Any], name: str) -> tuple[str, str]:
        """Returns the host and the socket of the attachment `name` of the slice `spec`."""
        gateway = next(item["gateway"] for item in spec["attachments"] if item["name"] == name)
        host = self.hosts_by_switch[gateway]
        return host, f"unix:{self.directory / host}/{spec['name']}.{name}"

    def list_slices(self) -> list[dict[str, Any]]:
        return [{**spec, "attachments": [
            {"stream": {"listen": self.locate_attachment(spec, item["name"])[1]}, **item}
            for item in spec["attachments"]]}
            for spec in (tenant["slice"] for tenant in self.tenants)]

    def list_traffic(self, host: str, rate_factor: float) -> list[dict[str, Any]]:
        """Returns every tenant's TenantTraffic, with only the addresses that are on `host`."""
        def resolve_path(spec: dict[str, Any], path: dict[str, Any]) -> dict[str, Any]:
            ends = {side: self.locate_attachment(spec, path[side]) for side in SIDES}
            return {"weight": path.get("weight", 1),
                    **{side: socket for side, (owner, socket) in ends.items() if owner == host}}

        def scale_rate(profile: dict[str, Any]) -> dict[str, Any]:
            return {**profile, "packets_per_s": profile.get("packets_per_s", 0) * rate_factor}

        return [{"id": tenant_id, "profile": scale_rate(tenant["traffic"]),
                 "paths": [resolve_path(tenant["slice"], path) for path in tenant["paths"]]}
                for tenant_id, tenant in enumerate(self.tenants, start=1) if "traffic" in tenant]

    def list_generators(self) -> set[tuple[str, str]]:
        """Returns the host and the side of each generator process."""
        return {(self.locate_attachment(tenant["slice"], path[side])[0], side)
                for tenant in self.tenants if "traffic" in tenant
                for path in tenant["paths"] for side in SIDES}
