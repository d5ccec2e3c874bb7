# RST-44: a rebuild by a newer etcd excludes the older members

**State.** Fixed for members with current data. That attempt does not cover an empty disk, and this case is given up.

**Found by.** A model tester of the dependencies, from etcd's source. No etcd above 3.4 was available, so neither the bug nor the fix has run on mixed versions.

**Cause (inferred).** A rebuild starts as a cluster of one, which takes the creator's etcd version and refuses older members.

**Fix.** Each export reports its etcd's version. Of the members with the winning digest, the one with the oldest creates the cluster.

**What remains.** A member whose disk is empty or too old exports nothing, so it cannot create the cluster. If its etcd is older than every exporter's,
it joins only after an upgrade. No write is lost. Sending it the keys was rejected: an unwritable disk exports nothing either, and would block every rebuild (RST-19).

**Tests.** `RebuildPolicyTest.ExporterWithTheOldestEtcdCreatesTheCluster`, and the expected failure `KnownBugOlderEtcdWithAnEmptyDiskIsExcluded`.
