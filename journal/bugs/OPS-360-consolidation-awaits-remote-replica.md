# OPS-360: a consolidation waited 90 s for a remote replica, and copied it needlessly

**Found by.** A model tester, in three of three runs, with a site that held only remote replicas.

**Cause.** The plan put that whole site on standby. Each copy then left for another standby switch, which returned to service, and the operation waited until its timeout for that switch to be empty.

**Fix.** A healthy copy whose only alternative is on standby too returns its own switch to service. A consolidation does not wait for a switch that is back in service and holds no member of a replica set.

**Cost.** The packing still ignores remote replicas, so a dry run can list a switch that then stays in service.

**Test.** `SiteEvacuationTest.ConsolidationNeitherAwaitsNorRecopiesNeededRemoteReplica` fails without the fix. The tester's two cases pass on real processes.
