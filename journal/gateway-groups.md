# Gateway groups: membership and announcements of an anycast address

## Problem

A router selects a gateway by the outer addresses and ports, and knows no VNI. A gateway that announces the address without one tenant's lane drops its share of that tenant's frames.
So does a gateway whose route outlives its process.

## The group has no record

| Option | Result |
|---|---|
| A named resource, to which attachments refer | Not built. It needs its own API, permissions, restore and deletion rules, and a slice file would no longer be complete. |
| An address for each attachment | Possible: it is a group of one. A drain then changes one route for each tenant. |
| The address is the group, and all members list equal gateways. | Not built. No sequence of single `apply` calls could change the list. |
| **The address is the group, and a gateway announces while every member has a lane there.** | Chosen. Drains, uncordons, restarts and restores are those of stream lanes. One task per address derives `may_announce`. |

The cost is that one slice's `apply` can withdraw a gateway from the whole group. `apply` refuses that for a new slice, and for the last gateway.

The task reads the gateways' reports as well as the store. After a restore, a restarted gateway would otherwise announce without the lanes of a slice that the backup lacks.

## The announcement

A floating address is on an interface that the operator creates, and expires 2 to 3 s after a crash. A lane has no successor whose route could win meanwhile.
The anycast address is therefore on a TUN device that is not persistent, so the kernel removes it with the process. The lifetime remains for a pause, and a restart in place passes the descriptor on.

## What is weaker than a floating address's move

A lane does not prove its path. An echo reply to the anycast address reaches whichever gateway ECMP selects, so its absence shows nothing.
The controller checks only that a gateway has a BGP session if another has. A route filter, a small MTU or a firewall at one gateway is found by its traffic.

## What the tests with FRR found

| Finding | Cause | Result |
|---|---|---|
| After a pause of 3 s, two frames arrived 85 datagrams late. | The gateway had stopped between its lease check and the send. We had expected that to be rare, but it happened in the first run: the node's time is that of the batch's start, and the port also keeps frames that a qdisc refuses. | The port compares the clock with a deadline before each system call. A pause between those two steps can still delay one send. |
| In 100 drains, one TCP retransmission overtook earlier segments. The numbered flows were intact. | The machine was overloaded, and the sender's timeout expired. Linux then changes the outer source port: four retransmissions of a SYN used four ports, and one with `net.core.txrehash=0`. The run's outer ports were not captured. | No lane can order two source ports that arrive at different gateways. The manual says so, and the tests' hosts set that option. |

With both changes, `ZINNIA_DRAIN_COUNT=100` passed in its one run: 100 drains, restarts and additions, with 344,319 captured packets and 128 numbered flows, and none lost, duplicated or reordered.
[GW-181](bugs/GW-181-late-send-after-pause.md) closed the remaining window.
