# GW-762: a group in which each gateway is cut off from another vswitch loses those flows (open)

**Found by** a model's review of the history, from the manual. No run has shown it.

**Cause.** A gateway withdraws only if another reaches more vswitches, so none does, and each drops the frames of the vswitch that it does not reach.

**Proposed fix.** Relay a lane's frames through another gateway. It was not attempted, and has no test.
