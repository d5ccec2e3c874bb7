# RST-3: a restore reset the links of restarted gateways

**Found by.** A model tester of backups and restores.

**Symptom.** 60,702 to 99,001 packets that waited for a slow client were lost, if the gateways had restarted at any time
after the backup.

**Cause.** A process that differed from the recorded one was taken as empty, although it ran the attachment.

**Fix.** Adoption takes the latest view that any gateway reports. If the vswitch knows a later one, or the process has
changed, the record is *unbound*: it names no active process, and gets a new link only once the gateway has connected
without one.

**Cost.** The first restart of a gateway after a rebuild takes two transactions instead of one.

**Test.** `OutdatedStoreTest.GatewayThatRestartedBeforeTheRestoreKeepsItsLink` and the two after it.
`RestoreTest.GatewayThatRestartedAfterTheBackupGetsAHigherGeneration` had required the reset; it now restarts the
gateway during the outage, where a higher generation is right.
