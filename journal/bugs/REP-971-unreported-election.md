# REP-971: a vswitch was `unavailable` while a disconnected successor served it

**Found by** a model tester of the core, as a lead.

**Symptom.** A primary crashed while one backup had no controllers. Where that backup won the election, traffic continued, but the slice was `unavailable` and "waiting for" both switches for as long as the cut lasted.
That answer suggests a forced recovery.

**Cause.** Only the winner's report records an election. The rule of [REP-505](REP-505-disconnected-primary.md) covered only a disconnected primary that the store names.

**Fix.** The vswitch is `degraded` if a responsive backup follows a later view than the known primary's, and another member is disconnected but not suspected. The detail names that member.

**Remaining.** The view lists the former primary, and no repair starts, until the successor connects. That is the open part of REP-505.

**Cost.** None.

**Test.** `DisconnectedPrimaryTest.IsDegradedAfterAnElectionThatOnlyItsBackupReports`.
