# GW-79: a target's withdrawal took effect after the move had committed

**Symptom.** A silent tenant began to send while a move's target withdrew the address. With a router that follows each change after 0.3 s, 79 of 1,751 frames were lost.

**Cause.** The first frame completed the move within milliseconds. The router then acted on the withdrawal, and sent to the source, which had become a standby.

**Fix.** The source raises its metric again, and keeps its route until the target's new announcement has had its convergence time.

**What remains.** The frames that the source receives meanwhile overtake those that the target holds. Keeping their order needs a relay from the target to the source, which has not been attempted.

**Cost.** In this case only, the target holds its frames for 1 s on a shared segment, and 2 s in a routed underlay.

**Test.** `PathProofMoveTest.TheSourceReceivesUntilTheTargetsWithdrawalHasConverged`.

`KnownBugAFrameAtTheSourceOvertakes...` in that suite shows the reordering. Holding the source's frames too was considered and not built:
the target receives frames both before and after them, so only arrival times on a common clock could merge the two queues.
