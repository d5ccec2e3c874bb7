# Unsolicited IPv6 at the firewall and the NAT

## Problem

The firewall treated all five neighbor discovery types like ARP. A Linux host behind a bridged
default-deny firewall therefore took a default route from any outside sender. The NAT forwarded everything
that was not IPv4, so dual-stack subscribers were open to the outside over IPv6, and over IPv4 inside MPLS
or PPPoE.

## Router advertisements and redirects

| Option | Result |
|---|---|
| Drop them from the outside | Breaks autoconfiguration from an upstream router, with no remedy. |
| A setting that names the trusted side | A second policy language, and it cannot name one router. |
| The rules decide each message | Chosen. One rule admits one router, and its counter shows the messages. |

Rules have no ICMP type, so a rule that allows `icmp` from every outside source admits them too.

## The NAT

| Option | Result |
|---|---|
| Drop all IPv6 | Safe, but every dual-stack subscriber loses IPv6 on upgrade. |
| Require a firewall in the same vswitch | Refuses stored slices, and that firewall could allow everything. |
| Filter IPv6 statefully | Chosen. Outbound IPv6 continues, including open connections, which are picked up. |

The firewall's flow logic became `ConnectionFilter`, with the policy as a parameter. The NAT's policy is
"from the inside". A batch of IPv4 packets without exemptions never calls it.

A vswitch with a firewall and a NAT now holds two entries per IPv6 flow, and the NAT refuses inbound IPv6
that the firewall allows. `pass_non_ipv4` removes both effects. It is off because a NAT alone must be safe.
Deriving it from the presence of a firewall was rejected: a firewall that allows inbound port 80 for a
static mapping would silently open that port on every subscriber's IPv6 address.

The options were reasoned, not built, and the cost per IPv6 packet was not measured.
