# RST-18: an interrupted rebuild blocked a recovery

**Found by.** A model tester of backups and restores.

**Symptom.** A vswitch that had lost its only backup stayed stopped, waiting for that switch.

**Cause.** A lossless rebuild was inferred from a difference of one generation, but each attempt adds one.

**Fix.** The creator of a cluster counts consecutive lossless rebuilds in the key `/zinnia/rebuilds`.

**Test.** `OutdatedStoreTest.RecoveryFollowsInterruptedRebuilds`,
`test_store_counts_its_lossless_rebuilds_since_a_restore`.
