# MOV-1063: a gateway's drain proves each slice's ingress alone (open)

**Found by** a model tester of [MOV-831](MOV-831-slices-prove-a-new-gateway-alone.md)'s fix. It also occurs without that fix.

**Symptom.** Three slices with different primaries sent 12 Mbit/s each, and the remaining gateway had 26 Mbit/s. `zinnia drain` committed, and a quarter to a third of the packets were lost. So did the removal from all slices at once.

**Cause.** `RouteProof` is skipped if all lanes drain, and each shard proves only its own tunnel.

**Why it is open.** Proving the sum for every drain would extend the false refusals of [MOV-1064](MOV-1064-returning-gateway-fails-the-sum.md) to SIGTERM, where a refusal ends in an exit and a loss. A fix needs a proof that loads several paths at the same time.

**Test.** `RouteCapacity.KnownBugADrainProvesEachAttachmentAlone` is the expected failure.
