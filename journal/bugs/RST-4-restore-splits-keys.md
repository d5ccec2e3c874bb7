# RST-4: a restore replaced a slice's key on only some switches

**Found by.** Two model testers, of restores and of links.

**Symptom.** After a rotation and a restore, 0 of 100 packets arrived: for good if an attachment's record had also
changed, and otherwise while any switch had no controller.

**Cause.** The controller republished the backup's keys in one step, inside updates that gateways discarded as outdated.

**Fix.** Switches return their keys when they connect, and the store adopts the newest with their version. Nothing on
the switches changes. Switches of 0.2.0 return none; their slice gets a new key once all its switches are connected and
all its records confirmed.

**Cost.** Slice keys now also travel from switches to controllers, over the control connection.

**Test.** `OutdatedStoreTest.KeysInUseAreAdoptedAndGivenToNewReplicas`, `OutdatedStoreTest.AdoptedSliceKeepsItsKeys`.

**Rejected.** A key entry that means "keep yours". A new replica would have no key until a rotation had ended, and a
rotation waits for every gateway.
