# GW-729: SIGTERM gave up on a stream client that was behind (fixed)

**Found by** a model tester of gateways. The stop record waited behind a backlog of over 2 s, the move aborted, and the gateway exited after 2.4 s. The takeover lost 228 to 1,277 of 30,280 frames.

**Cause.** An operation never retries the target of an aborted attachment move, so the drain failed as if the attachment could not move.

**Fix.** In the drain of a stopping switch, an unanswered stop record does not exclude the target. That drain also has no limit of 10 plans, since `--stop-timeout-s` bounds it.

Extending the move while the client makes progress was rejected without a trial: the slice's queues are reserved for a pause of 2 s, and the gateway cannot see a TCP client read its receive buffer.

**Cost.** A client that never answers delays the exit for `--stop-timeout-s`. So do moves of replicas that keep failing.

**Remains.** `zinnia drain` still fails with the cause, and the gateway keeps running. [GW-735](GW-735-stop-gives-up-on-lane.md) is the same mistake for lanes.

**Test.** `test_a_gateway_repeats_the_move_for_a_client_that_is_behind` fails without the fix. With the tester's script, the gateway exited after 35 s, and 0 of 31,912 frames were lost.
