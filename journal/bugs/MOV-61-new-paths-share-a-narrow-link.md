# MOV-61: a move's new paths shared a link that each fitted alone (fixed)

**How it showed.** On real processes, a firewall with 20 Mbit/s from each of two gateways moved behind 30 Mbit/s. The move committed, and the slice lost 31,371 packets in 22 s.

**Cause.** The capacity proof of MOV-51 judged each path by itself.

**Fix.** If the target is distant, the source adds up the demands of the neighbors and backups next to itself. Its own path to the target proves each direction's sum.
The source already carries that sum, whereas one gateway's uplink need not. The learner's log is subtracted, because the handoff ends it.

**Cost.** Up to two more proofs, beside the others, for a move away from at least two such switches. Moves within a site have none.
The same move now aborts with "the path from s1 to f3 carries about 30.2 Mbit/s, but its traffic would be 40.6 Mbit/s", and commits behind 60 Mbit/s.

**Tests.** `CapacityProof.AbortsAMoveWhosePathsExceedTheirSharedLink` loses 6,662 packets without the fix. `CommitsAMoveWhosePathsFitTheirSharedLink` uses 78% of the link.
MOV-62 has the remaining cases.
