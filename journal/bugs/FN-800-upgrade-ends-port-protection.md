# FN-800: after the finalization, a balancer's late replies reach other subscribers

**Found by** a model tester of [FN-604](FN-604-balancer-drops-direct-replies.md)'s fix, which caused it. After `upgrade finalize`, 200 of 3,000 late replies reached another subscriber.

**Cause.** Ports that were replaced at level 3 have no hold, and the rule for the whole range ended with that level. A hold also kept its deadline when `udp_s` rose.

**Fix.** A backend's record says whether it was created at level 4. A primary that finds another record at that level holds the whole range for `udp_s` plus an hour, and marks it. A raised `udp_s` extends the holds too.

**Cost.** FN-604's drops last that long after an upgrade.

**Test.** `DirectFlowTest.PortsThatAnEarlierLevelReplacedAreHeldAfterTheUpgrade` and `ARaisedTimeoutExtendsAHold` fail without the fix.
