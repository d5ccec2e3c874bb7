# FN-4: a paused backup sets the vswitch's clock back

**Found by** a model tester of tenant functions.

**How it showed.** After a pause of 12 s and an election, logged times moved by 12 s and an expired mapping admitted a
packet.

**Cause.** A follower set its clock from each record, however late it applied it.

**Fix.** A record moves the clock only forward, except for a drift of 1/1000 and at most 0.1 s per record. The first
version took a former clock of zero for no record at all, which the tester's script caught: a vswitch's first record has
exactly that clock.

**Cost.** A follower whose clock gains over 0.1 s between two records stays ahead until more records arrive.

**Test.** `IdleTimeoutTest.ABackupThatAppliedRecordsLateExpiresFlowsOnTime`.
