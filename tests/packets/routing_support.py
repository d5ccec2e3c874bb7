"""Packets and slices that the tests of the router, the load balancer and live updates share."""

from scapy.layers.inet import IP
from scapy.layers.inet6 import IPv6
from scapy.layers.l2 import Ether

from harness import ETHERNET

REPLY_ETHERNET = Ether(src=ETHERNET.dst, dst=ETHERNET.src)


def make_ip(source, destination, hop_limit=64):
    """Returns the header that functions use for the packets that they originate."""
    if ":" in source:
        return IPv6(src=source, dst=destination, hlim=hop_limit)
    return IP(src=source, dst=destination, ttl=hop_limit, id=0, flags="DF")


def make_error(source, header, cause, ethernet=REPLY_ETHERNET):
    """Returns the ICMP error `header` from `source` that quotes the IP packet `cause`."""
    quote = bytes(cause)[:1232 if ":" in source else 548]
    return ethernet / make_ip(source, cause.src) / header / quote


def add_site(spec, number):
    """Adds the attachment and router port siteN, with 10.N.0.0/16 and fd00:N::/64."""
    name = f"site{number}"
    spec["attachments"].append({"name": name})
    spec["vswitches"][0]["functions"][-1]["router"]["ports"].append(
        {"name": name, "addresses": [f"10.{number}.0.254/16", f"fd00:{number}::254/64"]})
    spec["links"].append({"from": name, "to": f"core.{name}"})


def make_routed_spec(site_count):
    spec = {"attachments": [], "links": [],
            "vswitches": [{"name": "core", "functions": [{"router": {"ports": []}}]}]}
    for number in range(1, site_count + 1):
        add_site(spec, number)
    return spec
