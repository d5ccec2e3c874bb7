# MOV-30: consecutive moves overflowed an ingress queue

**Found by** a trace of `QueueReserve.PostponesTheMovesOfAnAttachmentWhenItIsFull`, which exceeded its delay limit after an unrelated change of timing.

**Symptom.** With seed 3, 75 planned moves of an attachment behind a saturated link filled the queue's 16 MiB, and 131 packets were dropped.

**Cause.** Ten moves per second kept the ingress link from making progress for 2 s. A stalled link's full queue postponed no move, so that a tenant
that does not read cannot block moves. The exemption thus applied to the moves that caused the stall.

**Fix.** A full queue always postpones moves for its first 2 s. Only a stall that outlasts this pause is exempt.
Postponing while any move is recent passed 24 seeds too, but a postponed move of a vswitch counts as recent, so it would never have ended.

**Cost.** Moves wait for 3 s when a queue fills behind a tenant that does not read.

**Tests.** That test now runs four seeds, of which 1 and 3 failed without the fix. `LinkSenderTest.QueueThatFillsDuringAStallPostponesMovesForTheStallTimeout` fails without it too.

**The test's delay limit.** Some seeds still exceeded its 8 s. A trace showed about 1.9 of 2.5 MB/s in use: at 80 ms, the target delay of 20 ms equals the link's queue.
After an overflow, the target is now 8 ms for 64 round trips. Twelve seeds then took 6.7 to 7.6 s, against 7.3 to 8.4 s in eight before.
