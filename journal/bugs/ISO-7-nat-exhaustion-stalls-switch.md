# ISO-7: an exhausted NAT stalled its switch

**Found by** a model tester of functions.

**Symptom.** With 4,096 static mappings inside `ports`, 10,000 refused flows/s delayed another slice by up to 44 s, and it lost up to
31,324 of 40,000 packets.

**Cause.** The allocator tried each static port for every refused packet. A turn had a budget of packets but not of time, and the
scheduler charged a slice by packets alone.

**Fix.** Static ports have bitmaps, which mask a block before the draw, so a block takes one attempt. A turn ends after 1 ms in the
functions, and a slice is charged that time if it exceeds the cost of its packets. The cores read no clock, so the time comes from the
guard that already surrounds each call.

The bitmaps alone made the tester's script pass, with no loss.

**Cost.** Two clock reads per batch. A preemption inside a function counts against its slice, up to eight rounds.

**Test.** `TurnBudgetTest.ASlowBatchEndsTheTurn` (11 calls in one turn without the fix). Without the bitmaps,
`NatPortAllocatorTest.OneDrawFindsTheOnlyPortThatNoStaticMappingReserves` fails, because the single draw hits a static port.
