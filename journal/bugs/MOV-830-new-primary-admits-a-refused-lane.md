# MOV-830: a new primary admitted a lane that had failed its capacity proof

**Found by** a model tester of MOV-730's fix. Before that fix, no lane proved its capacity.

**Symptom.** A new gateway's tunnels carried 6 Mbit/s, for a share of 8. Its lane stayed `failed` for 35 s in three runs. After a move of the vswitch, it was admitted in two of two runs, which lost 2,093 and 812 of 20,200 packets.
A failover and a split did the same in the simulator.

**Cause.** `LaneArbiter`'s traffic meters belong to one term. A new primary's demands were zero, so its proof passed at once, and the admission is logged for good. A new shard has no traffic at all before its cutover.

**Fix.** A proof, also that of a drain, begins only when the meters of the lanes that an earlier term has admitted cover 0.5 s. The lanes of a new slice or shard wait for nothing, since their meters have seen every packet.
A lane that no shard has admitted tells each shard whether another has refused it, and is not admitted until then.

**Cost.** An addition or a drain in the first 0.5 s after a move, a repair or a failover waits for the rest of that time. `LaneReport.has_failed_proof` is new, and 0.3.0 ignores it.

**Not covered.** A new shard admits a lane that one shard admitted before another refused it, because a split needs each lane of its source.

**Tests.** `LaneCapacity.AMoveAdmitsNoRefusedLane`, `AFailoverAdmitsNoRefusedLane` and `ASplitAdmitsNoRefusedLane` fail without the fix, for streams and VXLAN.
