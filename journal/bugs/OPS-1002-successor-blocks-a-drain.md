# OPS-1002: the lane of a gateway's successor blocked its drain

**Found by** a model tester of [OPS-854](OPS-854-drain-trusts-a-silent-primary.md)'s fix, which caused it.

**Symptom.** A gateway died, and one of another name took its tunnel address and its lane. The drain of the dead one failed with "the vswitch may still use its lane", and its dry run approved it.

**Cause.** The blocker matched the primary's links by their address alone, and a dry run did not evaluate it.

**Fix.** A link to an endpoint or a lane that the store knows does not count. The dry run has the blocker too.

**Cost.** None.

**Tests.** `LanesTest.TheLaneOfASuccessorAtTheSameAddressBlocksNoDrain`, and the dry run in OPS-854's test. Both fail without the fix.
