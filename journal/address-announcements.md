# Announcing a routed attachment's addresses

## Problem

A recreated slice has a new MAC address. The gateway announced its own addresses once, at the moment its
port opened, and proxied addresses never. A new TAP device is not yet in its bridge at that moment, and a
stream socket has no client. Neighbors kept the old MAC address for 6 to 45 s.

## Options

| Option | Result |
|---|---|
| Derive the MAC address from names | Changes every address once on upgrade. A renamed slice, and an Ethernet switch after a change of gateway, still need announcements. |
| Announce forever | Constant broadcasts in proportion to the pool, and an outage of up to one period. |
| Six rounds with doubling pauses | Chosen. They cover lost frames and a port that is connected within 31 s. |
| Correct a host that sends to another MAC address | Chosen as well. It covers a port that is connected later, at the cost of one packet. |

An IPv6 /64 cannot be enumerated, so a round holds 4,096 addresses, and the others are announced when they
are the source of a packet. On a segment that floods other hosts' unicast frames, corrections are
unnecessary but harmless, and are limited to one per host, address and second.

The test gives a Linux host stale entries for an own and a proxied address of each IP version, recreates the
slice, and loses the first announcements. All four entries are replaced.
