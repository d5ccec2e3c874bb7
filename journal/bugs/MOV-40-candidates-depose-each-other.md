# MOV-40: two candidates deposed each other without end (fixed)

**Found by** a model engineer, when the fixes of MOV-29 changed the timing of a test.

**Symptom.** After a narrow link had healed, two members became primary in turn, and no term committed. The test had not ended after nine minutes.

**Cause (inferred from the sequence of votes).** A candidate granted a pre-vote to the deposed primary, whose log was newer, and then won with the third member's vote. The rival's next term deposed it
before the third member had its first record. The two then exchanged their roles.

**Fix.** A candidate grants no pre-vote for two round trips to a reachable third member.

**Cost.** A split vote whose third answer is lost takes that much longer.

**Test.** `FullQueueTest.PreventsNoMoveOfItsGateway` hung without the fix. It met the race by chance, and no test scripts it.
