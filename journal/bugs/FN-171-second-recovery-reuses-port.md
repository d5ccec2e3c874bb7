# FN-171: a second recovery could reuse a recovery port

**Found by.** Review of the design.

**Symptom.** A second recovery within the NAT's period allocated from the same recovery ports, although its copy may lack mappings there.

**Cause.** There was one reserve, and the checkpoint held only the time of the latest loss.

**Fix.** The checkpoint also counts the losses, and each count has its own ports: seven eighths of the recovery ports that are left. Once none are left,
the NAT creates no mapping until the period ends. A checkpoint clears the count if the *last record* is beyond the period. The present time would be wrong,
because the period can end during the outage while the lost primary was still within it. A survivor that lacks a whole generation counts that one too.

| Rejected | Reason |
|---|---|
| Allocate nothing after a second loss. | No new TCP mapping for up to 126 minutes |
| Halve the reserve each time. | The first recovery is by far the likeliest, and would lose half of its ports. |
| Keep a list of loss times, and let each NAT derive the count from its timeouts. | The copy and the lost primary can have different timeouts, and would then disagree. |
| Refuse the second `recover`. | It stops existing flows too. |

**Cost.** The first recovery has 7,056 instead of 8,064 ports per address by default, and the second 882.

**What remains.** A mapping that the copy has expires by the copy's last refresh, like any entry whose last packet was lost, and then holds its port for `port_hold_s`.

**Tests.** `NatTest.RepeatedRecoveriesShareNoPort` replaces the expected failure. `RemoteReplica.StateLossesAccumulateWhileCopyIsInRecoveryPeriod` has four recoveries in the simulator.
