# RST-39: an early `apply` turned a lossless rebuild into a restore

**Found by.** A model tester of the fixes to the store. A regression of RST-15's fix.

**Symptom.** After a restart of all controllers while no vswitch had a reporting majority, an `apply` within 3 s raised the
generation. Another slice then passed 0 of 100 packets until an operator acted.

**Cause.** The `apply` confirmed its attachments before any vswitch. `GenerationMonitor` took the gateway's report of that
write for one of a lost generation.

**Fix.** Reports of attachments show a repetition only while the store has confirmed no attachment, and the report of a deleted
endpoint never does. With only that, the tester's script still failed in 1 of 8 runs. The inferred cause was a vswitch's
report that arrived during the read, and was compared with the older snapshot. The monitor now reads again in that case, and 18 of 18 runs passed.

**Cost.** After a rebuild, the monitor reads all records instead of those of the vswitches.

**Tests.** tests/controller/generation_monitor_test.cc.
