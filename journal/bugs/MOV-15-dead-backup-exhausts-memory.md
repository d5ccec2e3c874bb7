# MOV-15: one dead backup took both survivors to eight times their memory capacity

**Found by** the model testers of links and of suspicions.

**Symptom.** Eight slices without a spare machine held about 1 GiB on switches with a capacity of 128 MiB.

**Cause.** The only bound on the log for an absent follower was 128 MiB per vswitch.

**Fix.** While a switch is over its capacity, its primaries drop an unreachable follower that is 2 MiB behind, and its followers keep no more than that for others.

**Cost.** A backup that returns after that needs a new copy, and cannot stand in for the other backup until then.

**Test.** `RepairProgress.LogForADeadBackupFitsTheMemoryCapacity` uses 55 MB of 16 MiB without the fix.

The followers' part of this fix caused MOV-22, and is removed.
