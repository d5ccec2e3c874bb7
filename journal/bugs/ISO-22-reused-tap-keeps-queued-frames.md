# ISO-22: a reused TAP device gave the former tenant's queued frames to the next

**State.** Fixed.

**Found by** a model tester of the connectors. 7ed4113 has it too.

**Symptom.** A persistent TAP device had a shaper with a backlog. Its slice was deleted, and the next slice with that `tap.name` received 218 to 286 of its frames, in 10 of 10 cases.

**Cause.** Closing the device drops its carrier, but Linux handles that up to 1 s later, and only then empties its queues. The next port restored the carrier first.

**Fix.** A gateway opens no device that has lost its carrier and is still marked as running. The same case passed 0 frames in 5 reassignments.

**Cost.** Opening such a device can take 1 s longer.

**Test.** `namespaces.tap_reuse`.
