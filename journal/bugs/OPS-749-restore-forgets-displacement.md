# OPS-749: after a restore, an evacuated vswitch never returned to its `site` (fixed)

**Found by** a model tester of restores. The backup preceded `drain --site`. After the restore and `uncordon --site`, the vswitch stayed outside its `site`, and `status` did not name it.

**Cause.** Only the store knew that the vswitch was displaced.

**Fix.** The outline, which the switches return with each placement, carries the site to which the primary is to return. The adoption takes it, also for a slice that the backup lacks.

Treating every adopted primary outside its `site` as displaced would have needed no new field, but would undo a requested move (RST-25).

**Cost.** One optional field, which earlier programs pass on or ignore.

**Remains.** The homes of attachments, and of vswitches without a `site`, are still lost, so these stay where they run.

**Test.** `RestoredReturnTest.AnEvacuatedVSwitchReturnsToItsSite` fails without the fix. `ARequestedMoveOutOfTheSiteStays` covers the other case. The tester's script holds.
