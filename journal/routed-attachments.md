# Neighbor resolution belongs to the gateway

## Problem

NAT, load balancers and routers send packets to hosts whose MAC addresses they have never seen. These
choices were reasoned and tested; no alternative was measured.

## Decisions

- **The neighbor cache is in the gateway, unreplicated.** In a vswitch it would be logged state in every
  function that rewrites addresses. In the gateway no move touches it, and after a restart one request
  rebuilds an entry.
- **Frames wait per neighbor, not in the link.** Blocking the link would lose nothing, but one absent
  host would stop the whole attachment for 3 s. A flow has one next hop, so its order is kept.
- **An old entry stays in use while it is verified.** Only first contact waits.
- **Unresolved entries have their own limit**, so a scan of a subnet evicts no live neighbor.
- **The MAC address derives from the attachment's ID**, which a gateway restart does not change.
- **A change of addresses does not reopen the port.** That would destroy a TAP device that its user has
  moved into a namespace or a bridge.

## A race in `apply`

The check that no other slice holds a port read only the cache, and two slices share no key, so two
controllers could each grant the same port. An apply that changes an attachment now also rewrites its
gateway's record. Applies on one gateway therefore serialize.
