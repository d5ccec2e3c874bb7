# RST-35: a restore repeated a finished forced recovery

**Found by.** A model tester of restores.

**Symptom.** A backup was taken within 3.5 s of `zinnia recover`. When it was restored and the vswitch's switches
connected 10 s late, 0 of 1,000 flows remained. If the slice had been recreated, the deleted one started again. Also in
0.2.0.

**Cause.** The backup held `state_loss_accepted`, which counted in any store generation.

**Fix.** The request records its store generation, and counts only if no write has been lost since. Adoption clears any
other. `recover` also refuses a vswitch that runs nowhere while the switches run a later slice of its name.

**Cost.** A recovery that a restore really interrupts must be requested again. So may one that a 0.2.0 controller
accepts for an unconfirmed vswitch.

**Test.** `OutdatedStoreTest.ForcedRecoveryOfTheBackupIsNotRepeated`,
`OutdatedStoreTest.RecoverDoesNotStartThePredecessorOfARecreatedSlice`.
