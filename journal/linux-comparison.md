# TCP tracking beside Linux's

[FN-1612](bugs/FN-1612-syn-cookie-erases-window-scale.md) to [FN-1614](bugs/FN-1614-stale-reset-blocks-handshake.md) were of one kind: a segment that was lost, late or of a former connection changed the state.
`tests/conntrack` looks for the rest. Two model endpoints open, use, close, abort and forget connections on one pair of ports, with SYN cookies and optional window scales. Half of the initial sequence numbers lie just above
the former connection's. Queues before and after the function each lose, repeat and reorder 1/16 of the segments. Every segment also passes Linux's strict connection tracking between two TUN devices.

Linux is no oracle: it drops segments of open connections too. The endpoints decide instead. A segment that Linux passes and its receiver needs must pass, an open connection must have a lasting entry, and one
that an RST has visibly closed must not.

## What it found

After the three fixes, 20,000 seeds still had 154 exchanges in which the firewall dropped a needed segment, 4 in which it lost an open connection, and 177 in which the NAT did.

| Cause | Functions | Correction |
|---|---|---|
| A pending SYN's key equals that of a handshake acknowledged with 0. A stale RST restored the SYN's state, and the connection hung. | Firewall, load balancer | Only a replaced SYN-ACK is restored. |
| An old duplicate SYN replaced a handshake. | The same | It is pending, as on an open connection. |
| A reset handshake admitted nothing, although the server may accept the next copy of the SYN. | The same | A new SYN-ACK, or the ACK of the latest, continues it. |
| Any change of the entry, such as the first scaled window, cancelled a pending SYN. | The same | Only another window of data does. |
| A former connection's FIN, just below the new numbers, left an open connection `closing`. | All | A segment below the acknowledged number changes nothing. |
| A stale SYN-ACK set the outside's number, and a stale RST the state. The true segments then counted as foreign, and refreshed nothing. | NAT | The subscriber's acknowledgments correct that number, and its foreign segments restart a reset session. |

The first fix of FN-1613 had exposed the last row, because the outside had to confirm the session. Correcting the number only after an RST was tried, and left dozens of reset sessions established.

## Differences that remain

Exchanges of 40,000. The load balancer's figures equal the firewall's.

| Difference | Firewall | NAT | Why |
|---|---|---|---|
| Only Linux drops a segment | 11,336 | 13,944 | Its windows are exact. Ours are coarse, to spare replicated writes, and the NAT drops none. |
| Only the function drops a segment of no use | 12,808 | 0 | Its sender has left that connection, or its receiver would not advance. Linux passes SYN-ACKs and RSTs that it cannot place. |
| An answer to another SYN has replaced the SYN | 9 | 0 | Three handshakes overlap, and an entry has one pending bit. The client's next SYN succeeds. |
| Only the function keeps a connection that ended silently | 99 | 145 | In the traces that were read, both hosts vanished with data unacknowledged. Linux then lowers the timeout to 300 s, which takes a write per segment. Late segments of both sides can also undo an RST. |
| Only Linux keeps a closed connection | 55 | 39 | Not traced. Inferred: it had dropped the segment that closed it. |
| Only Linux gives an open connection at most 300 s | 5,082 | 5,508 | Not traced. Inferred: the same rule of 300 s, and its own drops. |

The model has no simultaneous open, Fast Open, IPv6 or fragments. `StaleFragmentTest` covers the last, without Linux.
