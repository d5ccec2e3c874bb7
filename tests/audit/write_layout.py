"""Writes the layout and the certificates of the full audit: 26 machines in three sites."""
import argparse
import dataclasses
import json
import subprocess
from pathlib import Path

from layout import Layout, Machine, Tenant

# (role, site, machine count), in the order of the addresses.
MACHINE_GROUPS = [
    ("controller", "east", 2), ("controller", "west", 2), ("controller", "edge", 1),
    ("host", "east", 6), ("host", "west", 4), ("host", "edge", 4),
    ("gateway", "east", 2), ("gateway", "west", 1), ("gateway", "edge", 2),
    ("client", "east", 1), ("client", "edge", 1)]
BUSY = {"rate_factor": 12}
UPDATED = {"has_live_updates": True}
# (client's site, gateways' sites, targets' sites, further fields of each tenant)
TENANT_GROUPS = [
    ("east", ["east", "east"], ["east"], [BUSY]),
    ("east", ["west", "west"], ["west"], [{}]),
    ("east", ["east", "west"], ["east", "west"], [BUSY | UPDATED, {}, {"site_diversity": True}]),
    ("east", ["east", "east"], ["east", "west"],
     [{"kind": "tap", "rate_factor": 2}, {"kind": "vxlan", "rate_factor": 2} | UPDATED]),
    ("edge", ["edge", "edge"], ["edge"], [BUSY, BUSY | UPDATED, UPDATED, {}]),
    # The only tenant whose packets wait while the edge site is cut off.
    ("edge", ["edge", "edge"], ["edge", "east", "west"], [{"rate_factor": 2}])]
# Runs on the first client's machine, for the TAP and VXLAN attachments.
LOCAL_GATEWAY = "gateway-local"
DRAINED_SITES = {"east": ["east", "west"], "edge": ["edge"]}
PORTS = {"monitor": 7300, "tunnel": 7400, "api": 7480, "switch": 7481, "store": 7482, "peer": 7483,
         "supervisor": 7484}
PACKETS_PER_S = 1000


def build_layout(addresses: list[str]) -> Layout:
    locations = [(role, site) for role, site, count in MACHINE_GROUPS for _ in range(count)]
    machines = [Machine(f"{role}{index}", address, site, role, PORTS) for index, (
        (role, site), address) in enumerate(zip(locations, addresses, strict=True))]

    def list_names(role: str, sites: list[str]) -> list[str]:
        return [machine.name for site in sites for machine in machines
                if (machine.role, machine.site) == (role, site)]

    tenants = []
    groups = [(*group[:-1], fields) for group in TENANT_GROUPS for fields in group[-1]]
    for number, (client_site, gateway_sites, target_sites, fields) in enumerate(groups):
        gateways = [[LOCAL_GATEWAY] if "kind" in fields else list_names("gateway", [site])
                    for site in gateway_sites]
        tenants.append(Tenant(
            f"tenant{number}", number, list_names("client", [client_site])[0],
            [names[0] for names in gateways], [7000 + number, 7100 + number],
            list_names("host", target_sites), standbys=[names[1:] for names in gateways], **fields))
    drains = {list_names("client", [site])[0]:
              list_names("host", sites) + list_names("gateway", [site])
              for site, sites in DRAINED_SITES.items()}
    client = next(machine for machine in machines if machine.role == "client")
    machines.append(Machine(LOCAL_GATEWAY, client.address, client.site, "gateway",
                            {name: port + 1 for name, port in PORTS.items()}))
    return Layout({machine.name: machine for machine in machines}, tenants, PACKETS_PER_S, drains,
                  [], {client.name: client.site})


def write_layout(layout: Layout, directory: Path, zinnia: str | Path = "zinnia") -> None:
    """Writes `directory`/layout.json, and each machine's certificate to `directory`/tls/NAME."""
    document = dataclasses.asdict(layout)
    document["machines"] = list(document["machines"].values())
    (directory / "layout.json").write_text(json.dumps(document))
    subprocess.run([zinnia, "pki", "init", directory / "ca"], check=True)
    roles = {"injector": ["operator"]}
    for name, machine in layout.machines.items():
        role = {"client": ["operator"], "controller": ["controller", "--host", machine.address]}
        roles[name] = role.get(machine.role, ["switch"])
    for name, role in roles.items():
        subprocess.run([zinnia, "pki", "issue", *role, name, directory / "tls" / name,
                        "--ca", directory / "ca"], check=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("addresses", nargs=sum(group[-1] for group in MACHINE_GROUPS),
                        metavar="IP", help="IPv4 addresses, in the order of MACHINE_GROUPS")
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True)
    write_layout(build_layout(arguments.addresses), arguments.output_directory)


if __name__ == "__main__":
    main()
