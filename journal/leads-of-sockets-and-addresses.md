# Verdicts on the leads about a gateway's sockets, devices and addresses

| Lead | Verdict |
|---|---|
| One reassignment crossed 128 frames. | [ISO-18](bugs/ISO-18-remote-arp-queue-reaches-next-tenant.md) |
| VXLAN output is reordered behind a shaped veth. | The link does that by itself. A plain UDP socket without a gateway, beside four TCP transfers behind tbf on a veth, had 9,839 of 300,000 datagrams reordered (one run). With the veth's input on one CPU, the gateway's output was in order. Why 0.2.0 did not show it was not examined. |
| A SIGSTOP of the temporary process of a restart in place leaves the gateway dead. | After pauses of 5 s and 40 s the restart completed. After about 60 s the main process exits with 1, for its supervisor to replace it. That is the documented crash after the handover. |
| A floating move's check of the next hop ignores source-based routing. | Reproduced and fixed, as the remainder of GW-33. The probe reads the tables of the rules that match the floating address (GW-48). Test: `test_a_move_verifies_the_next_hop_of_a_rule_for_the_floating_address`. |
| That test once saw a move commit to an unreachable next hop, under load. | Inferred: a slow probe dated the source's own proof before the move, so the remote endpoint counted as down. A proof's time no longer falls. No test forces it. |
| A rollback and a renewed upgrade leak sockets; one packet was reordered with 850 VNIs. | [GW-51](bugs/GW-51-upgrade-after-rollback-leaks-sockets.md) |
| A standby without a BGP session takes over. | One with a session now has precedence (GW-24). |
| `shutdown(SHUT_RD)` makes the gateway spin; VXLAN output overflows the qdisc; two slices share a floating address. | Fixed earlier. |
| A TCP flow gets two source ports if DF varies. | The gateway no longer sorts by port, so it sends in order. From the source, a multipath underlay can still reorder such a flow, with or without a move. The manual states the rule. Hashing no ports would avoid it, but put all traffic of two hosts on one path. |
| Hundreds of floating addresses saturate the setup thread. | They have their own thread since ISO-9, with one renewal each at most. The tester's script now loses 0 of 49,735 packets (one run). |

## L14: a floating move depends on the underlay's timing

No fix is possible with an unchanged remote endpoint. VXLAN has neither sequence numbers nor acknowledgements. The source cannot tell a packet that the underlay
delays from one that was never sent, so any finite wait can end too early, and an unbounded one never moves a silent tenant. Stream attachments have an end marker, and need no such bound.

## L24: attachments trust source addresses

A packet with a forged source address and VNI has the same bytes as the tenant's, so no receiver can tell them apart. Authentication needs a key at the remote
endpoint, which RFC 7348 and QEMU's stream format lack. It is possible below the attachment, with IPsec or WireGuard.
