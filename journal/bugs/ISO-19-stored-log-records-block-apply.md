# ISO-19: a slice that 0.2.0 stored cannot be applied again

**Found by** a model tester of the fix of ISO-11, which caused it.

**How it showed.** With a `limits.memory_bytes` of 16 MiB and `log_records: 1000000`, each `apply` after the upgrade got 400,
even an operator's unchanged one.

**Cause.** The check was in `validate_slice`, which does not see the stored slice.

**Fix.** `apply_slice` checks it. A stored NAT may keep its value unless the update lowers its share of the memory, and so
may a running slice that a rebuilt store adopts.

**Cost.** Such a log still grows only to `limits.memory_bytes`, and a new slice with those values is still refused.

**Test.** `SettingsMemoryTest.StoredLogRecordsAboveTheMemoryLimitMayStay` failed without the fix. The adoption has no test.
