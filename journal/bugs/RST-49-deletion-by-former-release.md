# RST-49: a restore locked out a switch that a 0.2.0 controller had deleted

**State.** Fixed.

**Found by.** A model tester of the fixes to the store. RST-38's second fix caused it.

**Symptom.** In a rolling upgrade, a switch was deleted and started again. After a restore, its only process was refused as replaced.

**Cause.** 0.2.0 does not record a deleted switch's registration version, so the next process got a lower one than the backup had.

**Fix.** A new version exceeds the store's revision, which every release raises. The recorded version still orders them above revision 2^31.

**Test.** `LostRegistrationTest.ProcessOutranksOneWhoseDeletionRecordedNoVersion`. Both variants of the tester's script held in 5 of 5 runs.
