# TST-1340: a refused merge failed the simulator's convergence (a defect of the checker, fixed)

**Found by** `zinnia-simulator --transfers --seed 162` on 2c620805. Seeds 189, 272 and 339 failed alike, and all four pass with the fix.

**Symptom.** 25 s after the last fault, four shards were protected, but their slice was `starting`.

**Cause.** Shards had lost their state in double faults, and an update had then removed `sharding`. The controller refuses that merge during the NAT's recovery period, as
[the manual](../../docs/functions/nat.md) says. The simulated NAT keeps mappings for a day, so no run outlasts that period.

**Fix.** The checker accepts a vswitch that waits for a merge only if an automatic merge of it has failed for that reason. Every shard and attachment must still be protected.
The seed then also passes the final probes and the checks of its state, which the violation had skipped.

**Cost.** None in the product.

**Test.** `MergeAfterAStateLoss.IsNotAwaitedWhileTheNatRefusesIt` fails without the fix.
