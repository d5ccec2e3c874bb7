# MOV-5: planned moves under a lasting backlog dropped packets

**Found by** a model tester who tried suspicions from reading the source.

**Symptom.** `queue_full` at the ingress after about 120 moves, 10 s after about 30 moves, or after one move of a chain's middle vswitch. The same traffic without moves lost nothing.

**Cause.** The queue's reserve converged to one limit, expired while it was in use, and was given only for a neighbor's move.

**Fix.** `MoveNotifier` tells every endpoint of the slice about a move, along the links. Each queue then accepts four times its limit. Afterwards its reserve is the smallest backlog since the move,
which bounds the bytes that moves have added. Planned handoffs wait while a draining queue holds over 2.5 times its limit, unless it has overflowed anyway.

The first version took the minimum of the uncommitted bytes, and still lost 160 packets on real processes. Inferred: a backlog swings between the ingress and the later hops by megabytes.
The reserve now follows the retained bytes, by their peak in each second.

**Cost.** A slice that is overloaded across a move or failover queues up to 2 s of traffic instead of 0.5 s, until the overload ends. Notices add ten small messages per second and neighbor around a move.
Switches of the former release ignore them and do not pass them on.

**Attachments.** Their moves at first got the reserve but were not postponed. The source now waits for the same condition before it stops the tenant,
and aborts the move after 5 s. Without that, `QueueReserve.PostponesTheMovesOfAnAttachmentWhenItIsFull` lost 137 packets in its 77th move.

**Tests.** `QueueReserve.CoversTheMovesOfAChainsMiddleVSwitch`, `LastingBacklog.KeepsItsReserveUntilItHasDrained` and `LastingBacklog.PostponesMovesWhenItsReserveIsFull` lose packets without the fix.
A simulation of the single move to a nearer site was dropped, because the queue's swings decided its outcome. Two tests of `PlannedMove` stated the former sizes of the reserve, and now state the new ones.
