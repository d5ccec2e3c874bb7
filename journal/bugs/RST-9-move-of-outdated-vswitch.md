# RST-9: a move after a restore stopped an updated slice

**Found by.** A model tester of backups and restores.

**Symptom.** The move committed, and 247,474 to 261,089 of about 360,000 packets were lost until `apply`.

**Cause.** The new replica copied the running configuration, but got forwarding entries for the stored one's ports.

**Fix.** An outdated slice stays unconfirmed, which refuses moves and names the remedy. The forwarding entry of an
unconfirmed neighbor takes its location from the switches' reports.

**Cost.** As in RST-6. A drain cannot move such a slice until it is applied.

**Test.** `OutdatedStoreTest.OutdatedVSwitchMovesOnlyAfterTheApply`.
