# The functions against the text of their RFCs

## Problem

The functions were written to a checklist in which about 40 items were recalled from memory, and the
NAT's requirement table repeated that checklist. Most of the NAT's mandatory requirements were tested
only with the project's own frame builder, and no example had carried a packet.

## Sources

The English text in the repository `tex2e/rfc-translater` (`html/rfcNNNN.html`): RFC 4787 §12, 5382 §8,
5508 §7.1 to §7.4 and §9, 6888 REQ-2 to REQ-15, 7857 §2.1 to §13, 6864 §4.3 and §5.3.1, 7348 §4.2 to §5
and §6.1 to §7, 3128, 5722 §4 and 7690 §2 to §3. RFC 1858 was read only as RFC 3128 quotes it, and
RFC 8200 §4.5 only as quoted in source code. Not checked: the vendors' default timeouts and the items
of common practice, which have no RFC.

## Result

No recalled item that was checked was wrong, but several were weaker than the RFC or incomplete.

| Requirement | What the text says | The product before | Now |
|---|---|---|---|
| 4787 REQ-14a | Mandatory: a fragment flood must not harm *in-order* or whole packets. | 4 MiB of incomplete datagrams blocked all fragments for 15 s. | Eviction |
| 4787 REQ-13, 13a, 5508 §7.1.1 | Mandatory: report or fragment what exceeds the MTU. | Only with a router. A host with an MTU of 1,500 lost large packets to a VXLAN attachment without an error. | Routed attachments have an MTU. |
| 7857 §10, 6864 §5.3.1 | A translator is the source of its datagrams, and must keep identifications unique. | Copied, in the NAT and also in the load balancer | Replaced |
| 6888 REQ-8 | Mandatory: the *number* of held ports is configurable. | Only the time was. | `max_held_ports` |
| 5508 REQ-7, 7857 §12 | Hairpinned queries are mandatory only for a NAT without port translation. | Listed as absent | No inside host is addressable by a query, so the NAT answers it. |
| 5508 §7.3 | Should not forward source-routed ICMP. | Forwarded | Dropped |
| 7857 §7.1 | An outbound RST should not refresh. | Each one did. | Only the first sets the timer. |
| 5722 §4 | Also discard the fragments that arrive after an overlap. | They start a new datagram. | Unchanged: RFC 8200 asks only for those received, and the output never overlaps. |
| 7348 §6.1 | Should discard inner VLAN tags by default. | Bridged attachments pass them. | Unchanged and documented: functions keep VLANs apart, except the NAT. |

RFC 7690 is about ICMP errors only; the checklist also cited it for fragments. Each new test of a changed
behavior failed on the former programs.

## Identification

- **Copy it** (before). Two hosts that send identification 7 to one server make it join their fragments.
  Only the transport checksum then protects one subscriber's data from the other's.
- **Add a hash of the outside port.** Stateless and reversible for ICMP quotes, but two datagrams still
  collide once in 65,536. Rejected on paper.
- **A plain counter.** Unique, but predictable, which helps to inject fragments and shows one subscriber
  the traffic of the others. Rejected on paper.
- **Chosen:** 4,096 replicated counters behind a keyed permutation. It costs one table write per datagram,
  so packets with DF, which include nearly all TCP and QUIC, and those up to 576 bytes are left alone.
  The RFC makes no exception for the latter.

## Eviction of fragments

The first attempt moved a cursor over the slots and evicted each one in turn, on the guess that a new
datagram takes the slot just freed. It takes the lowest free slot, so when the cursor wrapped it evicted
the newest datagram, and the test lost a complete datagram in both IP versions. Evicting the oldest of 16
passes, needs no list in the replicated state, and never evicts a datagram that is newer than the other 15.
