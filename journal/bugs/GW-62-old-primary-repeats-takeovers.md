# GW-62: a primary of 0.2.0 returned a floating address to the gateway without an underlay

**State.** Fixed. It came with GW-52, and was never released.

**Found by** a model tester of the gateway fixes.

**Symptom.** A gateway without BGP took over from itself 11 times in 20 s. All 3,145 frames were lost.

**Cause.** That primary chooses any gateway with an open port, and ignores the newer fields.

**Fix.** For 2 s after it has ended its view for an underlay fault, a gateway tells a searching primary that its port is closed.

**Cost.** If the successor fails in that time, the next takeover can be up to 2 s later.

**Test.** `UnderlayHandoverTest.TheFormerGatewayIsNotItsOwnSuccessor`.
