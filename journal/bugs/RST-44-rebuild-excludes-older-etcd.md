# RST-44: a rebuild by a newer etcd excludes the older members

**State.** Fixed, by the second attempt.

**Found by.** A model tester of the dependencies, from etcd's source.

**Cause.** A rebuild starts as a cluster of one, which takes the creator's etcd version and refuses older members.

**Fix.** Each export reports its etcd's version. Of the members with the winning digest, the one with the oldest creates the cluster.

**Test.** `RebuildPolicyTest.ExporterWithTheOldestEtcdCreatesTheCluster`.

## Second attempt

A member whose disk is empty or too old exports nothing, so it could not create the cluster, and never joined if its etcd was the oldest.

Such a member now starts an empty etcd in place of the export, and reports its version. That also shows that its disk is writable, so that a bad
disk blocks no rebuild (RST-19). If the version is older than the chosen exporter's, it fetches that member's keys, verifies their digest and creates the cluster.

**Cost.** One more start of etcd, while the others export. A 0.2.0 controller reports no version.

**Tests.** `RebuildPolicyTest.OlderEtcdWithAnEmptyDiskCreatesTheCluster`, and `test_older_etcd_votes_after_a_rebuild`, which fails for an empty disk without the fix.
Its older etcd is a copy of 3.4 with the version string 3.3. No etcd above 3.4 was available.
