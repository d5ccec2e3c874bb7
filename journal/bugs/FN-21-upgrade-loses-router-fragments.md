# FN-21: a router that moved from an earlier release lost its waiting fragments

**Found by** a model tester of the changes to functions. The fix of FN-11 had caused it.

**Symptom.** With the ports `[outside, inside]`, 20 of 20 datagrams were lost in a planned move.

**Cause.** Those two names had the IDs 0 and 1, which could not be told from the earlier release's indexes.

**Fix.** Every port of a router has an ID that is no index. Other vswitches keep using indexes.

**Cost.** As in FN-11, a move back to the earlier release loses waiting fragments, now on every port. So does the removal of the router.

**Test.** `LiveUpdateTest.ARouterContinuesDatagramsThatWereBegunUnderAnIndex`.
