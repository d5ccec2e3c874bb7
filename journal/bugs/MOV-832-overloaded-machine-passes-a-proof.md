# MOV-832: on an overloaded machine, a narrow path passed a capacity proof (fixed for stalls of a switch's thread)

**Found by** a model's runs of [MOV-831](MOV-831-slices-prove-a-new-gateway-alone.md)'s fix, on 20 cores with about 90 runnable threads.

**Symptom.** A new gateway behind `tbf rate 20mbit burst 16k` joined with a share of 30 Mbit/s, within 8 repetitions of its proof, in 7 of 11 runs. With a higher scheduling priority it was refused in 3 of 3.
A refused lane repeats its proof each second, so one false result suffices.

**Causes.**

1. The receiver timed the padding when its thread read it. After a stall, a train seemed to have arrived at once. In a unit test, up to 10 of 10 proofs of a link with two thirds of the demand passed.
2. The sender timed the load by a clock reading from before its sends. A preemption in between passed for a queue of the path, and refilled the shaper's bucket, so that the train was fast. A log of each round on real processes showed this.

**Fix.** The receiver uses the kernel's timestamps. The sender reads its clock again after the train, and a delay that it may have caused itself only doubles the load.

The further poll shifted the random sequence of `ProvesAWidePathDespiteLossAndJitter`, which then failed. At 1 Gbit/s, that case refused 9 of 1,000 proofs without the poll and 11 with it.
A final load without a delay was a proof if its train was slow, but only raised the score if the train was fast. It now proves both, which leaves 7 of 1,000. The test is unchanged, and any change of timing fails it with a probability of about 13%.

**Wrong guess.** The timestamps alone. With the primaries also stopped for 5 to 40 ms at a time, and a load average near 100, the gateway still joined in 4 of 8 runs. With both changes it joined in 0 of 6.
Three of those six lost 22 to 401 of about 120,000 packets, which was not traced.

**Cost.** The kernel stamps every packet that the machine receives, and each read has one more control message. That was not measured. The control buffer of earlier releases has room for it, so a rollback in place keeps GRO.

**What remains.** A stall before the receiver's kernel, which is [MOV-861](MOV-861-proof-has-no-margin-for-its-own-paths.md). By reading, so does one of a send thread, or of a sender whose path has dropped a load.
In one of three logged false proofs, the demand itself had fallen from 30 to 16 Mbit/s, by inference because it is what a stalled primary has received.

**Tests.** `StalledReceiverTest.FindsANarrowLink` and `CapacityProverTest.FindsAShaperBehindASenderThatStallsInItsSends` each fail without their change. `TunnelSocketTest.ReportsWhenAnAggregateArrived`.
