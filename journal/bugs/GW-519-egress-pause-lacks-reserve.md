# GW-519: a paused egress lacked the queues' reserve

**Found by** a model tester of lanes.

**Symptom.** With a slow reader, a stream's move or a lane's drain dropped packets as `queue_full` at the other gateway.

**Cause.** A move notice lasts 1 s. A stream's source sent none while it waited for the answer to its stop record, and a lane sent one for each marker.

**Fix.** Both report the move for as long as they wait.

**Cost.** A client that answers no barrier keeps its own slice's reserve in use.

**Test.** `GatewayMove.QueuesHaveTheirReserveWhileAStreamDrains`, which lost 1,129 packets without the fix, and `LaneTest.QueuesKeepTheirReserveUntilAMarkerIsReleased`.
