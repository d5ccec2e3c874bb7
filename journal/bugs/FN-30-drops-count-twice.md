# FN-30: a failover counts drops twice

**Found by** the packaged demo, in a test run on an overloaded machine.

**Symptom.** After 17 elections, the slice had counted 5,986 drops for 5,976 denied packets, and the lab failed the run.

**Cause.** A primary counted a drop when it processed the packet. If that record never committed, the successor processed the packet again
and counted it too.

**Fix.** The functions' drops, and the vswitch's packets and bytes, belong to their log record, and count when it commits.

**Cost.** One allocation per record with drops, which was not measured. A drop shows one commit later, and never if its primary does not learn of
the commit. The same holds for packets and bytes.

**Test.** `DropCounterTest.APacketThatADeposedPrimaryAndItsSuccessorDropCountsOnce` counted 90 drops for 87 packets without the fix,
and later 90 packets. `FrameDispatcherTest` and `CommitTest` read `packets_in` to see uncommitted work; they now read the entry count and the
replication lag.
