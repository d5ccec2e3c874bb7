# GW-11: a restart in place or a move forgot the learned MSS

**Found by** a model tester of gateways.

**Symptom.** The gateway split a Linux endpoint's oversized segments to `vxlan.mtu` again. 27 to 54 were dropped as `too_big`, and a bridged connection stalled.

**Cause.** `VxlanCodec::path_mtus_` was neither saved nor handed over.

**Fix.** It is part of `Attachment::save_tenant_state`, which both use. That alone passed a first test, but the original case still dropped 27
packets in a move: the target splits the segments that it holds before the handoff. Until then it therefore uses the least learned size, which comes with the source's queries.

**Takeovers** at first still started without it. The active gateway now sends its least learned size to the standbys, at each change and every second.
The successor applies that to every peer, which costs throughput for peers with a larger MSS. `GatewayFaultTest.ATakeoverKeepsTheLeastLearnedPathMtu` covers it.

**Remaining.** A gateway of 7ed4113 neither saves nor sends the size, so its successor cannot have it.

**Test.** `test_a_move_and_a_restart_in_place_keep_the_learned_segment_size` in `namespaces.tenant_path`.
