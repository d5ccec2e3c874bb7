# Durable ownership of a pool's ports

A reply must reach the subscriber who asked, or nobody. After a loss of state, a rename of its vswitch or a new creation, a NAT does not know which ports its predecessor had mapped
([FN-540](bugs/FN-540-replies-reach-another-subscriber.md)). Alternating ranges, recovery ports and counts of losses estimated them, per vswitch. With default settings, a rename sent 316 of 3,000 replies to another subscriber.

## Requirements

1. Ownership belongs to the slice's name and the pool address, not to a function's or a vswitch's name.
2. New flows continue without a quorum of controllers, for as long as the pool lasts.
3. Port blocks per subscriber (RFC 6888) fit in.

## Options

| Option | Verdict |
|---|---|
| The store leases blocks ahead of demand | On paper: without a quorum the NAT stops at the end of its leases. If it leases everything, a loss quarantines everything. |
| Claims travel in the packet stream, and the gateways keep them | The first design, not built. It is exact without a quorum, unless the gateway is lost too, as in a power failure. It needs new records on every link, routing of claims through routers, copies at standbys and lanes, and the store's copy in addition. |
| **The primary reports its claim and does not wait** | Built. It is the store's half of that design. |
| Claims in the configuration | On paper: each loss and each expiry would change the versions that a restore compares. |
| A claim per NAT instead of per address | On paper: one subscriber who fills an address would leave the whole pool without ports after a loss. |
| A claim per address | Up to 196,608 lists. Addresses with the same last byte share one instead, which is exact for up to 256 consecutive addresses. |
| Fall back to quarantined ports when the rest is full | That is the reuse which this removes. `recovery_ports: 0` selects it. |

## Design

- **Tiers** (`NatOpenPorts`). An address has 7/16 of its ports open, which is level 4's first range, and opens another eighth when they are full. Beside a quarantine, the first tier is an eighth too.
  Each idle generation thus takes an eighth of what is left: the unit test has 30 losses in one period, with 50 mappings each.
- **The claim** (`NatPortClaim`) is the open ports, plus the closed ones that are in use. A scan of the allocator's bitmaps finds those at each new primary, configuration and cut-over. It needs no table and no log record,
  so mappings from before an upgrade are covered. While the claim exceeds the first tier, the tiers close and the scan repeats every 60 s. Closed ports are exact up to 512 ranges per list; beyond that the smallest gaps are filled.
  With whole blocks instead, about 300 scattered long-lived mappings would claim most of an address for good (computed).
- **The store** (`port_quarantines.h`) keeps each function's last claim. A new generation, a removed function or address, and a deleted slice turn it into quarantines, one for each protocol. They travel in the placement,
  so a restore adopts them from the switches. Those without a vswitch wait in a record under the slice's name.
- **Opposite ends.** A claim is reported about 3 ms after it grows, and stored when there is a quorum. The successor opens its tiers from the other end, so it takes an unreported tier last.
- **A load balancer** claims the backends for which it holds a port, and holds the whole conflict range only for quarantined ones.

| Event | Claims and quarantines |
|---|---|
| Move, failover | The new primary scans, and reports nothing until then. The stored claim stays. |
| Split, merge | The target gets the source's quarantines with the start of the transfer, and scans after the cut-over. |
| Update | Quarantines have their own ports and end, so `ports` and timeouts may change. |
| Restore | The switches return quarantines and claims. If they are lost too, the backup's claim applies, and a load balancer holds all its UDP backends. |
| Upgrade | Without a quarantine, the NAT assumes that its predecessor had level 4's range for that number of losses, and adds it to its own claim. The first version only chose an end by that number. A model tester saw that a second loss then reused the first generation's ports, also after the finalization. Below level 5, a merge after a loss is still weaker than in 0.3.1, which refused it. |

It replaced the alternating ranges, the repeat counts, and the refusals of merges and updates during a recovery period. A remote replica's recovery ports stay, because a site that is cut off reports nothing for as long as it runs.

## Port blocks

A subscriber's block is an aligned part of a segment of `NatOpenPorts`. Claims are ranges of ports, so they need no change. The tiers' sizes would be rounded to the block size.

## Cost

- An address that was full has no port for the quarantine: 126 minutes for TCP. Before, it had 28,224 that might be in use.
- During a quarantine a port has about 12 bits of entropy instead of 14.8.
- One write to the store for each new NAT or load balancer and each new tier, and at most about one a minute for a shrinking claim.

## What remains

- FN-1801: a claim that grew while no controller could store it, followed by the loss of all replicas. `NatQuarantineTest.ASuccessorTakesUnreportedTiersLast` shows both the protection and its end. Only the gateways' copy would close that.
- FN-1800: nothing drops late replies once a load balancer is removed without a successor.
- By inference, a backup that is cut off from the controllers and becomes the primary lacks the quarantines that were added since.
- A TCP quarantine could be as short as a UDP one if a new session admitted no payload before its handshake. That was not built, because the tracker deliberately continues connections whose SYN was an old duplicate.
