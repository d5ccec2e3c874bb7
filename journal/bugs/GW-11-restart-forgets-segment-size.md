# GW-11: a restart in place or a move forgot the learned MSS

**Found by** a model tester of gateways.

**Symptom.** The gateway split a Linux endpoint's oversized segments to `vxlan.mtu` again. 27 to 54 were dropped as `too_big`, and a bridged connection stalled.

**Cause.** `VxlanCodec::path_mtus_` was neither saved nor handed over.

**Fix.** It is part of `Attachment::save_tenant_state`, which both use. That alone passed a first test, but the original case still dropped 27
packets in a move: the target splits the segments that it holds before the handoff. Until then it therefore uses the least learned size, which comes with the source's queries.

**Takeovers** at first still started without it. The active gateway now sends its entries to the standbys (`StandbyUpdates`), within 20 ms of a change and every second.
`GatewayFaultTest.ATakeoverKeepsThePathMtuOfEachPeerAndLimitsNoOther` covers it. A full table takes 16 messages per standby.

A first version sent only the least size, which the successor applied to every peer for good. A model tester of takeovers found that one closed connection with an MSS of 256
then made an 8 MB upload to another host take 38,000 packets instead of 6,000, and lose 4,341 to `packets_per_s`. Exempting a peer after its next SYN was rejected, because an older
connection to that peer may have a smaller MSS.

**Remaining.** A gateway of 7ed4113 neither saves nor sends the size, so its successor cannot have it. A takeover also lacks an entry that has not reached the standby.

**Test.** `test_a_move_and_a_restart_in_place_keep_the_learned_segment_size` in `namespaces.tenant_path`.
