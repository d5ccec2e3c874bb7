# MOV-1245: a slice with lanes that was created during an evacuation never returned

**Found by** a model tester of the operator's tools. After `uncordon --site` and `rebalance`, the vswitch stayed in the other site.

**Cause.** A new vswitch took its home site from the first attachment's home gateway, which an attachment with lanes lacks.

**Fix.** With lanes, the first of `gateways` names the site. **Cost.** None.

**Test.** `ReturnsTest.ASliceWithLanesThatWasCreatedInAnEvacuationReturns` failed without the fix. The tester's script holds.
