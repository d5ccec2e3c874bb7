# OPS-191: the only relay of a cut path was safe to stop

**Found by.** A model tester of rollouts and sites.

**Symptom.** With core and edge cut, `drain --site metro` printed `safe to stop: m1`. Stopping m1 stopped all traffic.

**Cause.** A cordon makes tunnels leave a relay if another route works, but no blocker checked that they had left.

**Fix.** Each detour that a connected switch reports blocks its relay, in a running drain and in a finished one's verdict.
A disconnected relay does not block if the tunnel's end suspects its peer, so that a dead machine can be drained.

**Cost.** A drain that waits only for such blockers is evaluated every 200 ms. The detour of a tunnel whose ends have both lost
the controller is not seen.

**Test.** `RelayDrainTest`.
