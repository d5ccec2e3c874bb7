# ISO-6: 2 MB of IPv6 fragments became 363 MB and stopped the vswitch

**Found by** a model tester of functions.

**Symptom.** Each first fragment had a routing header of 1,440 bytes. Both backups were dropped as lagging, and the switch grew by 0.9 GB/s.

**Cause.** Every output fragment repeats the first one's headers, which left 8 bytes of data in each. A turn bounded its input but not
its output, so one log record exceeded the limit of the log's tail.

**Fix.** The reassembler discards a datagram that would leave with more than twice its bytes. A turn ends after 4 MiB of output, and
the next starts at the following port. While over 1 MiB of fragments wait, a batch has 16 frames, since each can release a datagram.

**Rejected.** A limit on the number of output fragments. Two fragments with a header of 9,000 bytes still grow a hundredfold within 128.

**Not traced.** Why each repair then took more memory. No record of that size arises from packets any more.

**Cost.** Such datagrams are dropped as `fragment`. A vswitch with many waiting fragments runs smaller batches; not measured.

**Tests.** `FragmentGrowthTest` and `TurnBudgetTest.DatagramsThatCompleteTogetherLeaveInSeveralTurns` (12.3 MB in one turn without the fix).
