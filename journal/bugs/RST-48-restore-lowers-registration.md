# RST-48: a restore lowered a registration version

**State.** Fixed.

**Found by.** A model tester of the fixes to the store. RST-38's second fix caused it.

**Symptom.** The backup had a process that was later replaced, and registered again after its replacement's deletion. After the restore,
the deleted process took the name, and about 6,000 of 6,020 packets were lost.

**Cause.** The record already had the process's incarnation, so nothing adopted the higher version in its Hello. The controllers then sent it the lower one.

**Fix.** The record adopts a lost version of the registered process too. No controller sends a version below the Hello's.

**Test.** `LostRegistrationTest.ProcessInTheBackupKeepsItsLaterRegistration`. The tester's script held in 5 of 5 runs.
