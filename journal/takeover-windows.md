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

Moving the unsent outputs to the new link was not built. It needs a literal record of any size at the reset, and would help mainly
routers, whose ports have queues of their own.

A test with both attachments on one gateway showed no takeover within 500 ms. The tenant's packets never reached the vswitch, which
probed an idle path every 2 s. It now probes an active gateway every 100 ms. The 400 ms that an idle path adds to the failure
timeout stay, because a wrong takeover costs packets.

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
