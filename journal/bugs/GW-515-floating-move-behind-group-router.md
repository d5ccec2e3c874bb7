# GW-515: behind a gateway group's router, a floating move loses packets

**Found by** a model tester of gateway groups. The manual is corrected, and the gateway is unchanged.

**Symptom.** With the router of docs/gateway-groups.md, each move of a floating address lost 0.1 s of about half of a light tenant's flows.

**Cause.** That page turned on ECMP for all addresses, which docs/gateways.md excludes for a floating one. By inference, the router uses both routes during a move, and 5 ms of silence at the source end the move before the router has followed the withdrawal.

**Change.** The page now gives each gateway's floating routes another MED, which the router always compares, so they are never equal. With that, the tester's script lost and reordered nothing in 12 moves.

**What remains.** A router with the former configuration still loses those packets, and no gateway notices it. Waiting 1 s after each withdrawal would delay every routed move's frames by that time, which exceeds a slice's queue of 0.5 s.
Passing late frames on to the target needs a new message, and a rule for their order. Neither was built.

**Test.** None in the project.
