# GW-63: an ingress backlog blocked the handover after an underlay fault

**State.** Fixed. It was a gap in GW-52.

**Found by** a model tester of the gateway fixes.

**Symptom.** While the other attachment's client did not read, a gateway without a carrier kept its address, and lost all 2,000 frames of egress.

**Cause.** It waited without a timeout for the vswitch to accept its ingress, which a takeover discards.

**Fix.** The wait ends after 2 s with a lease.

**Cost.** A fault of over 3.5 s now drops that backlog, as `link_reset`, like any other takeover: 11,210 frames in the tester's script.
Before, and in 7ed4113, the backlog survived, and every new frame was lost instead. That loss had no bound, and this one is at most one queue.

**Test.** `UnderlayHandoverTest.AnIngressBacklogDelaysTheHandoverForALimitedTime`.
