# RST-6: `apply` discarded flows after a restore and a restart of the controllers

**Found by.** A model tester of backups and restores.

**Symptom.** A firewall that was added after the backup had 0 of its 1,000 flows after `apply`, without a warning.

**Cause.** Confirming the placement sent an outline of the stored configuration, which replaced the switch's only
description of the running one.

**Fix.** The vswitches of an outdated slice stay unconfirmed, so nothing is sent. `apply` also lists discarded functions
that only the switches know.

**Cost.** A slice that changed after the backup has no repair until it is applied again.

**Test.** `OutdatedStoreTest.FunctionKeepsItsIdAcrossARestartOfTheRestoredControllers`,
`OutdatedStoreTest.ApplyListsADiscardedFunctionThatTheStoreLacks`.
