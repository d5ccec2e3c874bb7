# GW-727: a lane that joined again after an eviction sent to former MAC addresses

**Found by** a model tester of the fix of [GW-516](GW-516-restart-keeps-stale-neighbor.md).

**Symptom.** 200 hosts changed their MAC address while a gateway was paused. After its return, the frames of 82 and 102 of them went to the former address, uncounted.

**Cause.** A joining lane copied the other lanes' entries, but did not apply their bindings without an entry to those that it had kept. It also overwrote a newer binding with an older one.

**Fix.** After the copy, it takes the newest of its own and the received bindings, as a started lane does.

**Cost.** None.

**Test.** `LaneNeighbors.AnEvictionLosesNoChangeOfAMacAddress`.
