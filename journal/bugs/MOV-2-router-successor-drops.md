# MOV-2: a router's move or failover dropped packets

**Found by** a model tester of replication.

**Symptom.** With a port's queue at 80 to 91%, one move lost 104 to 157 packets as `queue_full`, and one failover 745 to 796. Rings lost packets without a backlog.

**Cause.** A successor does not know how much of its retained output the receiver has committed, and counted all of it against the queue's limit until the first acknowledgement.
A router's queue also had no reserve for a move's pause.

**Fix.** Inherited outputs do not count until the receiver has reported its position, and every queue has [the reserve](MOV-5-moves-drop-backlog.md).

**Cost.** A port whose receiver stays silent grows with each new primary, up to seven times its limit. That is the new bound on retained bytes, which was four times the limit, or eight at a gateway after moves.

**Test.** `Router.SuccessorDoesNotCountDeliveredPacketsAgainstItsQueue` loses 40 packets in a move and 65 in a failover without the fix.
The simulator's new `--routers` ran seeds 1 to 430, with 44,152 moves, without a violation. It has no `site_diversity`, and the million moves that were planned were not run.
