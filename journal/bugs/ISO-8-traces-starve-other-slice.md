# ISO-8: a tenant's traces cost another slice three quarters of its packets

**Found by** a model tester of access control.

**Symptom.** Twelve connections traced a routing loop through 4,096 rules. Another slice lost 164,813 of 214,659 packets.

**Cause.** Each of 80 hops replayed the earlier inputs, and each replay copied all counters. Queries ran on the packet thread without a bound.

**Fix.** Only the last input is observed. Traces and statistics pass a `QueryQueue` on the control thread: one at a time, each followed
by a pause of three times its CPU time, with their vswitches or slices in turn. The script now shows no loss and a largest delay of 21 ms.

**Cost.** Concurrent traces wait, and the 65th waiting query of one vswitch or slice is refused. One query is still as long as its
slice's counters, whose names have no limit of their own (ISO-11).

**Test.** `SwitchDaemonTest.TheTracesOfOneSliceWaitInABoundedQueueBehindOtherWork`.
