# MOV-830: a new primary admits a lane that had failed its capacity proof (open)

**Found by** a model tester of MOV-730's fix. Before that fix, no lane proved its capacity.

**Symptom.** A new gateway's tunnels carried 6 Mbit/s, for a share of 8. Its lane stayed `failed` for 35 s in three runs. After a move of the vswitch, it was admitted in two of two runs, which lost 2,093 and 812 of 20,200 packets.
A failover and a split can do the same.

**Cause** (read in the source). `LaneArbiter`'s traffic meters belong to one term. A new primary's demands are zero, so its proof passes at once, and the admission is logged for good.

**State.** No fix was built, and it has no test. The next thing to try is to admit no new lane until the working lanes' meters have a whole interval of this term. That also delays a new slice's later lanes by up to 0.5 s.
