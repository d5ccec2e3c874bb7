# TST-17: the lab misread packets that millions had overtaken

**How it showed.** From 7.5M packets/s through shards, an overloaded run reported reordering.

**Cause.** A tag has 24 bits of the sequence number, and the receiver took the value nearest to the next expected one. At that rate, a shard that lags by about 2 s is half the modulus behind.
A unit test shows this. That the run had no other cause is inferred.

**Fix.** The tracker keeps one send time for each 2^20 sequence numbers, and prefers an older number that is still missing and fits the packet's send time.

**Cost.** Two comparisons for each packet.

**Test.** `SequenceTrackerTest.RestoresAPacketThatManyMillionsHaveOvertaken` restored 1 as 50,331,649 before.
