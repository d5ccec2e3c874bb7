# MOV-502: splits and merges prove no path or capacity

**Found by** a model tester of shards.

**How it showed.** A split to switches that could not reach a gateway committed, and 45% of the flows stopped. A merge behind a narrow link committed, and the ingress queue overflowed for good.
A merge beyond the capacity of the target's switches committed, and the vswitch could not be repaired. A move aborts or is refused in each case.

**Cause.** The controller armed a transfer as soon as its copy was complete, and placed only new shards.

**Fix.** `TransferProof` runs between the copy and the arming, with the code of a move. The target proves its path to each neighbor with `prove_path()`.
The source runs a `CapacityCheck` with the demands of a move to the target's replicas, times the share of the transferred buckets, and without the copy's own part of the log.
The controller arms only with both results, and only if the target has admitted each lane that the source has. It checks the switches of an existing target as it does those of a move, and a consolidation skips a merge that does not fit.

**Cost.** In one simulated run with 5,000 packets/s, the proofs added 3 to 55 ms to each transfer. Switches of release 0.3.0 report no proofs, and their transfers are armed as before.

**Not covered.** The share counts buckets, not their traffic. The target's backups prove no path to the neighbors.

**Tests.** `TransferProof.*`, `MergeBehindANarrowLink.*` and `TransferRefusalTest.AMergeNeedsRoomOnTheSwitchesOfItsTarget`.
`BucketTransfer.CountsNoFlowTwiceTowardTheLimit` ran out of new flows before its longer transfers had ended, so its three flow counts were doubled.
