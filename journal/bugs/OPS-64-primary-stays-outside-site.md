# OPS-64: a primary never returned to its site

**State.** Fixed.

**Found by.** A model tester of the core, at ebb3eb9.

**Symptom.** After a failover and a consolidation, `spread` and `rebalance` succeeded, but a primary with
`site_diversity` stayed outside its `site`.

**Cause.** The consolidation cleared the backup's home. The return then replaced the remote replica, which left two in
one site, and was rejected in every plan.

**Fix.** The returning primary replaces a replica of its own site. Backups that remain there move to the site that it
leaves.

**Cost.** None.

**Test.** `RebalanceTest.ReturnsADiversePrimaryWhoseBackupsHaveNoHome`.
