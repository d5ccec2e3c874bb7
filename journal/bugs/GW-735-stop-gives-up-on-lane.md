# GW-735: SIGTERM gave up on a lane's drain after one timeout

**Found by** a model tester of the core, in a random record. Beside frequent splits and merges, a VXLAN gateway did not withdraw its address for 10 s. It exited after 10.4 s of its 80, and each slice of the group lost 123 to 264 packets, in 3 of 18 stops.

**Cause of the loss.** As in [GW-729](GW-729-stop-gives-up-on-slow-client.md), the drain took one aborted move for final.

**Fix.** The drain of a stopping gateway repeats a lane's move until `--stop-timeout-s`. It still fails if no other connected gateway has a lane or the stream client, or if a path is too narrow.

**Cost.** A gateway whose lane cannot drain for another cause, such as routers without a second route, exits after `--stop-timeout-s` instead of 10 s.

**Cause of the slow withdrawal.** A withdrawal needs 200 ms in which no lane of the group votes for the route, and two things restarted that wait. Each new shard counted as using the draining lane until its first marker was confirmed.
And after a merge, the other gateways took the removed shard's lease in each other's last heartbeat for one that they lacked, so for a moment none kept its route.

**Second fix.** Once all shards have ended a draining lane's egress, later ones do not keep the route. The lane still ends only after all of them. After a merge, a lane ignores the removed leases for the lifetime of a heartbeat.
`DrainBesideSplits.*` fails in 4 of 4 seeds without it, and in one with only its first half.

**Test.** `StoppingLaneTest.RepeatsTheDrainAfterATimeout` fails without the fix. In three runs of the tester's record, 26 stops lost no packet. None took over 3.4 s, so those runs did not reach the repetition.
