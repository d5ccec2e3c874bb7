# RST-7: replicas on switches that connected late were discarded

**Found by.** A model tester of backups and restores.

**Symptom.** 1,000 flows vanished when their switches reached the restored controllers 6 s late, or missed the adopting
`apply`.

**Cause.** After 3 s, the connection of every *registered* switch confirmed the stored placement, even if its members
reported no replica. `apply` created anew any vswitch that nobody reported.

**Fix.** A placement needs a member's report, no running member without a replica, and no neighbor with a later epoch.
Outlines list all endpoint IDs of the slice and gateways report its name, so `apply` is refused while a vswitch may run
elsewhere.

**Cost.** If all replicas of a vswitch restart during the loss of the store while other switches keep running, it needs
`zinnia recover`. After a rebuild or restore, a slice cannot be created while none of its gateways has connected.

**Test.** `OutdatedStoreTest.ReplicasOnLateUnregisteredSwitchesAreKept`,
`OutdatedStoreTest.ApplyWaitsForEveryRunningVSwitch`.
