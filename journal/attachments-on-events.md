# Attachments on events

Each read of a port and each link message ran all of `Attachment::run`: the port, the role or lane, the drain, the limits, the status, the egress and every link's transmission.
The attachment's own functions took 426 of `thin_gateway`'s 2,303 instructions per packet. The class had 50 members, and tested its role or lane for null 71 times.

| Instructions / data misses per packet, own functions only | Before | After |
|---|---|---|
| Policing and queuing frames | 148 | 102 |
| Writing egress | 132 | 59 |
| Runs, link messages and the rest | 146 | 27 |
| Sum | 426 / 4.5 | 188 / 3.5 |
| Runs of the attachment | 0.37 | 0.18 |

The whole case fell from 2,063 / 22.2 to 1,482 / 17.6, together with the links' stored headers and work items, which the attachment now uses. A movable attachment also no longer runs its role for each packet; no benchmark measures that.

## Design

| Event | Work |
|---|---|
| A read of the port | Polices the frames, copies each run of admitted ones at once, and releases them to the link's own item |
| A link's packets | Enqueue a turn, which writes them and commits the cursor |
| An acknowledgement | Nothing, unless frames wait in an `IngressQueue` |
| Anything else | Wakes the control task, which runs every step in the former order, a turn included |

Moves, drains, route barriers and a lane's flushes wait for states of the links. A wake-up for each such condition would have needed dozens of hooks in code with many rare cases.
Instead, each part states whether it waits, and meanwhile every packet's event wakes the control task, as before. `check_state` recomputes that statement after each simulated poll.

A queued turn yields to a queued control task. Otherwise a packet could reach a new client before the vswitch has confirmed it (`write_before_control_event`). The lease is checked at each turn, never stored.

`Attachment` is now `AttachmentIngress`, `AttachmentEgress`, `AttachmentDrain` and an `AttachmentKind`: fixed, `AttachmentRole`, or a lane's. The kind has virtual methods instead of being a variant, because the fixed kind is nearly all defaults.

A VXLAN lane waits unless it is started, holds all leases, has no marker or answer pending, and all gateways keep their routes. A frame that opens a claim or queues an item for the other lanes wakes the control task itself.
Before, each of its events built a `LanePresence`. The gain was not measured. The seed sweep for this change found [GW-1751](bugs/GW-1751-withdrawal-overtakes-a-joining-claim.md) and [GW-1752](bugs/GW-1752-announcement-precedes-a-lane.md).

## What remains

- Several links (shards), or frames in an `IngressQueue`, take one copy per frame.
- `AttachmentRole` still has one class for its five states, and reaches its port through `PortHost`.
- The hold-down after an underlay error was thought to serve only primaries of 0.2.0, and was deleted. The address then changed hands nine times in a test in which a standby cannot detect its own fault, so it stays.
