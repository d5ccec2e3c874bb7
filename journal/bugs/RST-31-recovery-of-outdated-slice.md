# RST-31: `recover` had no effect on a slice that was updated after the backup

**Found by.** A model tester of the fixes to restores. The fix of RST-1 caused it.

**Symptom.** The slice's only backup died during the restore. No packet passed while it was `degraded`. `apply` failed, and
`recover` succeeded, but traffic resumed only after another `apply`.

**Cause.** `apply` required a majority or a forced recovery, while a recovery requires the configuration from `apply`. The
health check for an outdated slice did not cover every lost majority.

**Fix.** `apply` is accepted once one replica and a gateway report the slice; the placement stays unconfirmed. `recover`
before that `apply` fails and names it. An outdated vswitch whose replicas have all restarted is unavailable too.

**Cost.** If no replica reports, `apply` still needs `recover` first. The vswitch's detail then says that the recovery is
pending and asks for the `apply`.

**Tests.** `OutdatedStoreTest.OutdatedVSwitchWithoutAMajorityIsAppliedAndThenRecovered` and
`OutdatedVSwitchWithoutAReplicaIsUnavailable`.
