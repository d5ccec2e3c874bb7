# MOV-10: one dead neighbor waived the path proof of another

**Found by** a model tester of the clients' record, who showed this known suspicion on real processes.

**Symptom.** With one gateway dead, a pause of 0.1 s of another let a move commit to a target that could not reach it.

**Cause.** The handoff gate had one timer for all unreachable neighbors.

**Fix.** It has one for each.

**Cost.** None known.

**Test.** `Router.DeadNeighborDoesNotWaiveTheProofOfAnother` fails without the fix.
