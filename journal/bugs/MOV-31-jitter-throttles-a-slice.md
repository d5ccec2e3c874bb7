# MOV-31: jitter throttled a slice

**Found by** a model tester of the clients' record, as a lead.

**Symptom.** 10 ms of jitter on a path of 10 ms dropped 3% of the packets.

**Cause (inferred from the fix).** A stream retransmits datagrams that are only late, and congestion control counted those as lost.

**Fix.** In a round with reordering, the loss ratio is at most the share of the path's gaps that late arrivals do not offset.

**Cost.** After reordering, as many real losses go unnoticed. That allowance halves in each round without reordering.

**Test.** `Jitter.DropsNoPacket` loses 17,148 packets without the fix.
