# RST-26: controllers advised a forced rebuild during an election

**Found by.** A model, in the logs of a run on separate machines (../separate-machines.md).

**Symptom.** The advice appeared during an ordinary election.

**Cause.** One failed read and one unreachable replica were enough.

**Fix.** A voter gives no such advice while a majority of voters answers, or in its first 3 s without a quorum.

**Cost.** The token appears 3 s later.

**Test.** `RebuildPolicyTest.ElectionAmongAMajorityAdvisesNoForcedRebuild`.
