# GW-17: a takeover's backlog overflowed the successor's neighbor queue

**Found by** a model tester that followed up earlier suspicions.

**Symptom.** At 224 Mbit/s towards a host that answered ARP after 5 ms, the successor dropped 442 to 537 packets as `neighbor_unresolved`.

**Cause.** The successor starts without neighbors, and read the link at full speed into a queue of 1 MiB.

**Fix.** For 100 ms after a takeover, it leaves the backlog in the link while the neighbor queues are half full. The wait is bounded because
a host that is down would otherwise stop the others.

**Test.** `MovableAttachmentTest.TheBacklogOfATakeoverWaitsForItsNeighbor`.
