# RST-748: a restore finalized a mixed cluster if an empty store had placed a slice (fixed)

**Found by** a model tester of restores. The controllers ran once with an empty store, which placed a slice on upgraded switches. After the restore, level 4 was active, and every switch of 0.3.0 was refused.

**Cause.** A `Hello` with endpoints proved its level if the backup had its process. Only an idle switch's registration was compared with the store's ID.

**Fix.** A `Hello` with another store's registration proves no level. Such a switch cannot lower its level while it has endpoints, so it keeps that registration until it is empty or the level is active. Its next `Hello` would otherwise raise the level.

**That switch still writes the higher level,** and a test with fake switches showed that it got further replicas, whose peers may not read that. It now gets no new replica or address
until it has been empty, which lowers its level, or the level is active.

**Cost.** Such a switch adds no capacity meanwhile. The endpoints that it already has keep the higher level.

**Test.** `FeatureLevelTest.ASwitchWithAnEndpointOfAnotherStoreDoesNotRaiseTheLevelAfterARestore` fails without the fix, and so does `ASwitchThatWritesTheLevelOfAnotherStoreGetsNoReplicaUntilItIsEmpty`. The tester's script holds.
