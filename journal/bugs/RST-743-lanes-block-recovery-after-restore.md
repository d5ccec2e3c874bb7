# RST-743: after a restore, an updated slice with lanes and without a majority could never recover

**Found by** a model tester of the operator's tools. `apply` waited for the vswitch's reports, and `recover` for `apply`. Only deleting the slice ended that, and discarded its surviving copy.

**Cause.** Since [RST-59](RST-59-restore-replaces-a-working-lane.md), the adoption of lanes waits for each neighboring shard's primary. A shard of an outdated slice that has lost its majority
gets a primary only after that adoption.

**Fix.** An outdated slice waits for a primary only where a majority of the members has reported.

**Cost.** Without a majority, a lane that no connected gateway knows of can be replaced. Its vswitch passes no packets then.

**Test.** `LanesTest.AnUpdatedSliceWithoutAMajorityRecoversAfterARestore`.
