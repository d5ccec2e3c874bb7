# RST-501: a controller of an earlier release disabled the other two (fixed)

**Found by** a model tester of upgrades. After the finalization, one controller restarted as 0.2.1. Once any switch stopped, the others claimed a partial view, and refused drains and recoveries.

**Cause.** That process holds its lease and refuses every switch, but leaves its predecessor's record, which says that it reaches all of them.

**Fix.** A replica whose announced level is below the active one does not count as live, for the views and for the ranks. The reconciler applies that rule, since the level can change after the list.

**Cost.** None.

**Test.** `PartialViewTest.ConnectionsOfAControllerOfAnEarlierReleaseDoNotCount` fails without the rule.
