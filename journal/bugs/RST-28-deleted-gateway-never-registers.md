# RST-28: a gateway that returned after `delete switch` never registered

**Found by.** A model tester of the fix of RST-8, before its release.

**Symptom.** The gateway kept a deleted slice's port open, and `status` said that it belonged to another store.

**Cause.** That fix took any unregistered process with an attachment of the present generation for part of a lost store.

**Fix.** The store remembers the last 4,096 deleted processes, and keeps the records of deletions that such a process
may have missed.

**Cost.** Those records stay for good, at a few dozen bytes for each slice.

**Test.** `OutdatedStoreTest.DeletedGatewayThatReturnsRegistersAndClosesItsPort`.
