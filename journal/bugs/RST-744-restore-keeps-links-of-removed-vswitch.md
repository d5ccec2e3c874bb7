# RST-744: after a restore, `apply` refused the running file if a vswitch had been removed

**Found by** a model tester of the operator's tools, and as RST-731 by one of the core. It is a regression of [MOV-510](MOV-510-update-after-restore-skips-drain.md)'s fix.
The error named a link that had ended long before, and the slice got no repair or move.

**Cause.** The record of the running slice lost the endpoints that the outlines no longer list, but kept their links.

**Fix.** Their links are removed with them.

**Cost.** None.

**Test.** `RestoredRecoveryTest.AdoptsTheRemovalOfAVSwitch`.
