# FN-1613: a segment that crosses an RST keeps the entry for five days

**How it showed.** 200 clients aborted a download, one segment of each server crossed the RST, and the clients stayed silent. All 200 entries were `established` again, and filled the table.

**Cause.** Any valid segment undid an RST, on the assumption that a closed endpoint repeats its RST. The NAT asked for a segment from the RST's sender, so a duplicated or reordered one revived its session too.

**Fix.** In all three functions, an RST is undone only once both sides have sent a segment since. In the firewall and the load balancer, an empty ACK also changes the timeout from that of an RST to that of a closing connection.

| Option | Result |
|---|---|
| Compare the RST with the exact sequence number, as Linux does | Needs a replicated write for each segment. |
| Store the RST's number, and compare the next ACK with it | A challenge ACK and the ACK of data that preceded a true RST both acknowledge less than that number. |
| Only the RST's sender undoes it | Its duplicates revive the entry, as the NAT's test showed. |
| Both sides | Chosen. It takes the two spare bits of an entry, and the NAT's `reset_sides` as they are. |

**Cost.** A connection that receives an inexact RST inside its span, answers with a challenge ACK and then stays idle for `tcp_closing_s` now loses its entry. Before, that needed an RST that drew no ACK,
which at least two thirds of the span do. Release 0.3.1 ignores the bits and undoes an RST as it did.

**Test.** `CrossingSegmentTest.DataThatCrossesAnRst*`, `AnAcknowledgementThatCrossesAnRst*` and `ADuplicateFromTheSenderOfAnRst*`. All failed for the firewall and the load balancer, and the last for the NAT.
