# Durable ownership of a pool's ports (a design; nothing is built)

A reply must reach the subscriber who asked, or nobody. After a loss of state, a rename of its vswitch or a new creation, a NAT does not know which ports its predecessor had mapped
([FN-540](bugs/FN-540-replies-reach-another-subscriber.md), [FN-1403](bugs/FN-1403-outline-truncates-the-pool.md)). Alternating ranges, recovery ports and counts of losses all estimate them, per vswitch.

## Requirements

1. Ownership belongs to the slice and the pool address, not to a function's or a vswitch's name.
2. New flows continue without a quorum of controllers, for as long as the pool lasts.
3. Port blocks per subscriber (RFC 6888) fit in.

## Why leases alone fail

If the store leases blocks ahead of demand, a NAT without a quorum stops at the end of its leases. If it leases the whole pool at once, a loss quarantines the whole pool, and the successor has no port.
So the record of *use* must be written without the controllers, and outlive the vswitch's replicas. Only the gateways have both properties: every translated packet leaves through one.

## Design

The unit is the allocator's existing block of one address and protocol. A subscriber's port block is an aligned part of one.

1. **A claim precedes the first packet.** When a NAT first allocates from a block, it emits a claim (slice, address, protocol, block, owner) in the output stream, before the packet. The owner is the function's ID and its vswitch's generation.
   The stream is ordered and survives moves and failovers, so no packet leaves whose claim its gateway lacks, and no round trip is added. A release follows the hold of the block's last port.
2. **The gateway keeps the claims**, as bitmaps, passes them to its standbys and lanes, and reports them to the controller, which stores them by slice and address. That copy may lag.
3. **A NAT that starts empty asks first.** It allocates nothing until it has the claims of its outside gateways, or of the store for a gateway that is gone. Blocks of another owner are quarantined for the protocol's
   timeout plus `port_hold_s`, from the end of that owner. Repeated losses need no further rule.
4. **Allocation is dense.** The NAT fills its claimed blocks to a threshold before it claims another, at random. A loss then quarantines about what was in use, instead of half of every address.
5. **If a gateway and the state are lost together**, the store's copy may miss claims. The NAT therefore takes blocks in an order that the store knows, and the controller records how far ahead it may go unreported.
   Beyond that mark it continues, and only the gateway knows. A successor without that gateway quarantines up to the mark, and goes through the remaining blocks in reverse order.

A full or fully quarantined address refuses flows, and counts them. That is the choice between reuse and an outage, which today's ranges make for reuse.

## What it replaces

`recovery_ports` without `remote_replica`, the alternating ranges, the repeat counts, the refusals of updates and merges during a recovery period, and the pool in a vswitch's outline.

A load balancer's replaced ports ([FN-841](bugs/FN-841-removed-backend-ends-the-range-hold.md), [FN-1611](bugs/FN-1611-balancer-drops-one-way-udp.md)) can use the same claim, of a backend's address:
after a loss, only backends that had a conflict would have their range held, removed ones included.

## Open questions

- Claims must pass other vswitches between the NAT and the gateway, and a router may have several exits. The link's control records can carry them, but each function's output port decides where.
- Dense blocks lower a port's entropy from 15 bits to about that of the claimed blocks.
- Step 5 can still reuse a port if the predecessor had passed the mark and the two orders meet. That takes a lost quorum, a lost gateway and a lost state.
- The claims need a feature level, and mappings from before it must be claimed by a scan.
