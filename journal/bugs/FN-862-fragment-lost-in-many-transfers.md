# FN-862: a datagram was lost in a move, six splits and six merges (no fault found)

**Found by** a model's review of [the journal of transfers](../state-in-a-transfer.md). One run of a packet test with `ZINNIA_TEST_TRANSFERS=8` lost a datagram, and its counters were not kept.

**Cause (inferred).** The test outlasted the reassembly timeout of 15 s. Its 56 passing repetitions took up to 14.1 s.

**Test.** `TransferredStateTest.ManyTransfersShortenNoReassemblyTimeout` passes without any fix: after twelve transfers, each datagram completes at 14.99 s, and none at 15.1 s.
