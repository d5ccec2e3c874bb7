# OPS-749: after a restore, an evacuated vswitch never returned to its `site` (fixed)

**Found by** a model tester of restores. The backup preceded `drain --site`. After the restore and `uncordon --site`, the vswitch stayed outside its `site`, and `status` did not name it.

**Cause.** Only the store knew that the vswitch was displaced.

**Fix.** The outline, which the switches return with each placement, carries the site to which the primary is to return. The adoption takes it, also for a slice that the backup lacks.

Treating every adopted primary outside its `site` as displaced would have needed no new field, but would undo a requested move (RST-25).

The homes of attachments, and of vswitches without a `site`, were still lost. The outline now has the home switches too, and each gateway returns the attachment's home gateway.

**Cost.** Three more fields, which earlier programs pass on or ignore. A gateway of release 0.3.0 returns no home, so its attachment stays where it runs.

**Tests.** `RestoredReturnTest.AnEvacuatedVSwitchReturnsToItsSite` and `AttachmentsAndAVSwitchWithoutASiteReturn` fail without the fix. `ARequestedMoveOutOfTheSiteStays` covers the other case. The tester's script holds.
