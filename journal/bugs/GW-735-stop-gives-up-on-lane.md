# GW-735: SIGTERM gave up on a lane's drain after one timeout (partly fixed)

**Found by** a model tester of the core, in a random record. Beside frequent splits and merges, a VXLAN gateway did not withdraw its address for 10 s. It exited after 10.4 s of its 80, and each slice of the group lost 123 to 264 packets, in 3 of 18 stops.

**Cause of the loss.** As in [GW-729](GW-729-stop-gives-up-on-slow-client.md), the drain took one aborted move for final.

**Fix.** The drain of a stopping gateway repeats a lane's move until `--stop-timeout-s`. It still fails if no other connected gateway has a lane or the stream client, or if a path is too narrow.

**Cost.** A gateway whose lane cannot drain for another cause, such as routers without a second route, exits after `--stop-timeout-s` instead of 10 s.

**Open.** The slow withdrawal is not traced. The tester inferred that every new shard of any tenant restarts the group's wait of 200 ms. `zinnia drain` can still fail from it, without loss.

**Test.** `StoppingLaneTest.RepeatsTheDrainAfterATimeout` fails without the fix. In three runs of the tester's record, 26 stops lost no packet. None took over 3.4 s, so those runs did not reach the repetition.
