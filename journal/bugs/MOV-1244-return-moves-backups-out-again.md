# MOV-1244: a return moved the backups of a slice that was created during an evacuation out of its site again (fixed)

**Found by** a model tester of operations.

**Symptom.** A slice with `site: a` was created in b, where a switch with its backup was drained and uncordoned. After its return to a, the same rebalance moved that backup to b, for good.

**Cause.** The drain recorded the backups' switches in b as their home. Only a drain or a repair into the site discarded such a home.

**Fix.** A planned move that brings a primary without a home into its `site` discards the entries outside that site.

**Cost.** With `site_diversity`, such a vswitch's backups stay where the return has put them.

**Test.** `ReturnsTest.ADrainInTheOtherSiteGivesSuchASliceNoHomeThere` fails without the fix. The tester's script passes.
