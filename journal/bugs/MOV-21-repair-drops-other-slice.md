# MOV-21: one slice's repair made another slice drop packets

**Found by** a model tester of the changes to links. The fix of MOV-9 had caused it.

**Symptom.** During a copy of 14 s, a slice that used 14 of the link's 20 Mbit/s lost 12 to 14% of its packets.

**Cause.** The whole copy took a fair share of the packets' window.

**Fix.** Only its first 2 MiB do, which is half of the smallest queue. The rest yields as other copies do.

**Cost.** A larger table is again copied slowly over a saturated link. By reasoning, many concurrent repairs can together still overflow a queue.

**Test.** `RepairProgress.LargeCopyCostsAnotherSliceNoPacket`.
