# OPS-521: a dry run approved a drain that could not succeed

**Found by** a model tester of answers, one of sites and one of upgrades. The dry run said "would be emptied". The drain then failed after 90 s for a remote replica, or for a stream client that had no second connection.

**Cause.** Remote replicas were checked only in a site's drain, and only by counting sites. No controller knew whether a standby had a client.

**Fix.** Each plan selects a target for each remote replica with the function that the real replacement uses. Without one, a drain has a blocker and a consolidation keeps the switch. Gateways report whether they have a client, and a dry run needs one at a target. A real move still asks the gateways, since it may wait for a client that is reconnecting.

**Cost.** A drain without a remote replica's target moves nothing, and fails after 5 s. A rollout stops before it cordons a gateway whose client has had no second connection for 15 s.

**Test.** `RemoteReplicaDryRunTest.*`, `LaneDryRunTest.ADrainNeedsAClientAtAnotherLane`, `test_a_dry_run_needs_a_client_at_the_target`.
