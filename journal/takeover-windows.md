# What a takeover may lose

**Problem.** The promise covers the packets inside the lost gateway and those sent to it meanwhile. The lab exempted both directions
until 1 s after the gateway's return, 4.1 s in `gateway-crash.yaml`. The simulator exempted every undelivered packet of the slice.
Neither would have noticed the loss of the other gateway's backlog.

| Rule | Verdict |
|---|---|
| A window of send times that ends at the takeover | Under a backlog it exempts the wrong packets: the lost ones are older, and the waiting ones are inside it. |
| At most the `link_reset` counter | Trusts the product, and a new primary cannot count its predecessor's outputs. |
| Only packets seen in a datagram to the lost gateway | Stricter than the design. A new primary does not know which committed outputs were sent, so a reset discards them all. |
| **Simulator: packets that the lost gateway held, or that were seen leaving the other one** | Chosen. It reads the tags in the gateways' datagrams before encryption. |
| **Lab: one gap in each direction, anchored at the client's start record** | Chosen. It needs only the clients' record. |

## The product

The product passed the stricter rules outside moves. It still fed a suspected gateway's link for the whole lease, and now takes no input for it.

| `gateway-crash.yaml`, 20 cores of a loaded machine, one run each | Lost | Outage | Worst delay |
|---|---|---|---|
| Input continues | 64,829 | 121 ms | 48 ms |
| Input waits | 45,008 | 115 ms | 76 ms |

The unsent outputs were moved to the new link [later](bugs/GW-15-takeover-discards-unsent-outputs.md).

A test with both attachments on one gateway showed no takeover within 500 ms. The tenant's packets never reached the vswitch, which
probed an idle path every 2 s. It now probes an active gateway every 100 ms. The 400 ms that an idle path adds to the failure
timeout stay, because a wrong takeover costs packets.

## What no takeover can keep

**Egress.** Take two runs in which the vswitch has sent a packet to the gateway. In one the gateway stops just before it writes the packet to the tenant, and in the other just after.
The write and a message to another switch are two actions, so whichever comes first, the gateway can stop between them. Every other process has then received the same messages in both runs,
and acts alike. Sending the packet again duplicates it in the second run, and not sending it loses it in the first. A commit for each packet would narrow this to one packet, but not to none.

Only the tenant could tell the runs apart. VXLAN and TAP have no acknowledgement, and a stream's TCP acknowledgements go to the lost machine. Zinnia chooses the loss, which the promises allow for a crash.

**Ingress.** A frame that only the stopped gateway has received exists nowhere else. If that gateway was only paused, it could forward the frame later, but behind newer frames of the same flow.

**Pauses.** Until it ends, a partition or the pause of a machine looks like a crash, unlike [that of a process](bugs/GW-14-target-pause-in-handoff.md). A rule that never takes over from a paused gateway therefore never takes over from a crashed one. An attachment with one `gateway` has that rule.

## A deposed gateway and a new connection

The client forgot the highest start number once all its connections had closed, and a gateway sent its start record to every new
connection. With real processes, a gateway that resumed after a takeover did send the old number. In the simulator the client then
followed it, lost packets, and received an old one after newer ones. No packet can be duplicated, because each belongs to one generation.

| Option | Verdict |
|---|---|
| The client never forgets | It ignores a recreated slice for ever, and a restarted client has forgotten anyway. |
| The client returns its highest number, and the vswitch continues above it | Lets a tenant choose epochs, and has the same gap. |
| A continuous lease, as for a floating address | 100 messages a second for each attachment, and a deposed primary can grant one. |
| **One confirmation for each connection, after a commit** | Chosen. Standbys ask too, so moves and takeovers do not wait for it. |

The client may now trust any number on a connection that is newer than its last start record. That also ends the case in which a
surviving standby's lower number was ignored for ever.
