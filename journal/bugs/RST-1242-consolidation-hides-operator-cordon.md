# RST-1242: after a restore, `uncordon --standby` lifted a drain's cordon (fixed)

**Found by** a model tester of the operator's tools. A consolidation had cordoned a switch, and an operator drained its machine. After a restore, `uncordon --standby` and `spread` put replicas on it.

**Cause.** A registration expressed only one kind of cordon, and the consolidation's prevailed.

**Fix.** The [second fix of RST-700](RST-700-restore-drops-cordons.md) returns the operators' cordons separately.

**Test.** `LostRegistrationTest.RestoreKeepsAnOperatorsCordonBesideThatOfAConsolidation` fails without it. The tester's script holds with both backups.
