"""The peer: an nftables firewall whose connections conntrackd replicates to one standby."""

import pathlib
import re
import subprocess
from collections.abc import Sequence

import frame_sender
import namespace_lab as lab

# Only the creation and the deletion of a connection are replicated, which favors the peer.
FILTER_RULES = """
table ip filter {
  chain forward {
    type filter hook forward priority filter; policy drop;
    ct state established accept
    iifname "lan" ct event set new,destroy accept
  }
}
"""
NAT_RULES = """
table ip translate {
  chain postrouting {
    type nat hook postrouting priority srcnat;
    oifname "wan" snat to 192.0.2.64-192.0.2.67
  }
}
"""
# The replication traffic and the VXLAN underlay need no tracking.
UNTRACKED_RULES = """
table ip untracked {
  chain prerouting {
    type filter hook prerouting priority raw;
    iifname != { "lan", "wan" } notrack
  }
  chain output {
    type filter hook output priority raw;
    notrack
  }
}
"""
# FTFW is the reliable mode. The standby keeps the entries in its cache until a takeover, which is
# cheaper than installing each in its kernel.
DAEMON_CONFIG = """
General {{
  Systemd off
  LogFile off
  Syslog off
  LockFile {path}.lock
  UNIX {{
    Path {path}.socket
  }}
  HashSize 262144
  HashLimit 1000000
  NetlinkBufferSize 400000000
  NetlinkBufferSizeMaxGrowth 400000000
}}
Sync {{
  Mode FTFW {{
    ResendQueueSize 1000000
  }}
  UDP {{
    Interface sync
    IPv4_address 172.30.0.{index}
    IPv4_Destination_Address 172.30.0.{other_index}
    Port 3780
    RcvSocketBuffer 100000000
    SndSocketBuffer 100000000
  }}
}}
"""


def parse_replicated_count(statistics: str) -> int:
    """Returns the size of the standby's cache from the output of `conntrackd -s cache`."""
    match = re.search(r"cache:external\s+active objects:\s+(\d+)", statistics)
    if match is None:
        raise ValueError(f"no external cache in the statistics of conntrackd: {statistics!r}")
    return int(match[1])


class NftablesFirewall:
    """Joins `client` and `server` with the addresses of namespace_lab.create_path().

    `cpus` are those of the forwarding, of the active daemon and of the standby's daemon. A host
    of kind `tap` is attached by a veth device, because the kernel needs no TAP device.
    """

    def __init__(self, client: lab.Host, server: lab.Host, has_nat: bool,
                 directory: pathlib.Path, cpus: Sequence[int]) -> None:
        self.cpus = list(cpus)
        self.directory = directory
        self.active, standby = lab.Host("tap", cpus[1:2]), lab.Host("tap", cpus[2:3])
        self.connect_host(client, "lan", 1, "10.0.0.1", frame_sender.CLIENT_ADDRESS)
        self.connect_host(server, "wan", 2, "192.0.2.1", frame_sender.SERVER_ADDRESS)
        self.active.configure_network(
            "\n".join(f"address add 192.0.2.{index} dev wan" for index in range(64, 68)))
        self.active.run_command("sysctl -qw net.ipv4.ip_forward=1 "
                                "net.netfilter.nf_conntrack_udp_timeout=120")
        self.active.run_command(
            "nft", FILTER_RULES + UNTRACKED_RULES + (NAT_RULES if has_nat else ""))
        self.active.configure_network(
            f"link add sync type veth peer name sync netns {standby.name}")
        self.daemons = [self.start_daemon(self.active, 1), self.start_daemon(standby, 2)]

    def connect_host(self, host: lab.Host, device: str, index: int, gateway_address: str,
                     host_address: str) -> None:
        mac_address = f"02:00:00:00:00:0{index}"
        if host.kind == "tap":
            receiving_device = device
            self.active.configure_network(
                f"link add {device} address {mac_address} type veth peer name eth0 "
                f"netns {host.name}")
        else:
            receiving_device = f"{device}-underlay"
            self.active.configure_network(
                f"link add {receiving_device} type veth peer name underlay netns {host.name}")
            for side, underlay, name, local, remote in [
                    (self.active, receiving_device, f"{device} address {mac_address}", 1, 2),
                    (host, "underlay", "eth0", 2, 1)]:
                side.configure_network(f"""
                    address add 172.16.{index}.{local}/24 dev {underlay}
                    link set {underlay} up
                    link add {name} type vxlan id {index} remote 172.16.{index}.{remote} \
                        dstport 4789 dev {underlay}""")
        self.active.configure_network(f"""
            address add {gateway_address}/24 dev {device}
            link set {device} up""")
        host.configure_network(f"""
            address add {host_address}/24 dev eth0
            link set eth0 up
            route add default via {gateway_address}""")
        lab.steer_received_packets(self.active.name, receiving_device, self.cpus[0])

    def start_daemon(self, host: lab.Host, index: int) -> subprocess.Popen[bytes]:
        host.configure_network(f"""
            address add 172.30.0.{index}/24 dev sync
            link set sync up mtu 9000""")
        path = self.directory / f"daemon{index}"
        path.write_text(DAEMON_CONFIG.format(path=path, index=index, other_index=3 - index))
        daemon = host.start_process(path.with_suffix(".log"), "conntrackd -C", str(path))
        lab.wait_until(path.with_suffix(".socket").exists, f"control socket of conntrackd {index}")
        return daemon

    def wait_until_replicated(self, flow_count: int) -> None:
        command = ["conntrackd", "-C", str(self.directory / "daemon2"), "-s", "cache"]
        lab.wait_until(lambda: parse_replicated_count(lab.run_command(command)) >= flow_count,
                       f"{flow_count} flows on the standby")

    def stop(self) -> None:
        for daemon in self.daemons:
            daemon.kill()
            daemon.wait()
