# MOV-28: a primary never transferred its role to backups over 200 ms away

**Found by** a model tester of the clients' record.

**Symptom.** With backups 220 ms away, a primary that was cut off from a gateway delivered nothing for the 30 s of the cut. A failback never happened either.

**Cause.** A transfer stopped the input for a fixed 200 ms, but the successor's acknowledgement takes a round trip.

**Fix.** That timeout adds two round trips. So do a voter's wait for the primary-elect, a pre-vote before a handoff has arrived, the deferral to a neighbor's transfer, and a follower's preference for its current sender. Only the first was seen to fail.

The other fixed timeouts below 400 ms were read, not run. Those of the gateway arbiter and the leases measure the gaps between periodic messages, or add round trips already.
The freeing and deferral timeouts only log outputs earlier. The member failure timeout follows a verdict that includes the round trip.

**Cost.** A transfer that fails stops the input for up to 1 s.

**A slow failover.** With three sites 380 ms apart, a failover took 2.3 s, and the simulator's liveness check allows 2 s. A backup waited a round trip for an overdue acknowledgement, and then another for its probes.
It now also probes 50 ms after a busy peer's messages stop. The test has three sites at 380 ms again.

**Test.** `DistantBackups.*`: the cut and the failback fail at 220 and 380 ms without the fix. On real processes, the cut now costs a stall of 1.2 s and no packet.
