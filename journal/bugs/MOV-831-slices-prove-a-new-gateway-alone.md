# MOV-831: each slice of a group proved a new gateway's path alone

**Found by** a model tester of MOV-730's fix.

**Symptom.** Two slices of one anycast address sent 30 Mbit/s each, and gained a gateway with 20 Mbit/s, one `apply` after the other. Each proved 15 Mbit/s. Three of three runs lost 6,000 to 12,700 of 104,000 packets.
One slice with the same total was refused, and lost nothing.

**Cause.** A lane's demand ends with its admission, but the ingress moves at the announcement, after the last slice's admission. In between it was neither a demand nor traffic.

**Fix.** Each shard tells its VXLAN lanes their ingress rates, and `RouteProof` proves the sum before the gateway's planned announcement. The paths to primaries at one distance are taken to share a link, and one of them proves their sum.
The same proof precedes a withdrawal for the removal from one slice, which [MOV-730](MOV-730-lane-change-proves-no-capacity.md) had left open. A change after a fault waits for no proof, and neither does one while no other gateway announces.

Keeping the admitted lane's demand was rejected: a prover adds up only the demands of one tunnel, and slices usually have different primaries.
A first version also proved each path's own demand. It passed in the simulator and failed on real processes: the rates varied, the sum alternated between two paths, and each kept its verdict for the lower rate.

**Cost.** The proof runs beside the 200 ms for which a change waits anyway. A refused gateway makes all slices of its group `degraded`. Primaries at one distance behind separate links must each have room for the sum, if their path is chosen.
`LaneAssignment` has two new fields. A primary of 0.3.0 reports no rate, so its slice adds no demand.

**Not covered.** On a machine with 90 runnable threads on 20 cores, the repeated proof passed falsely within 8 s in 6 of 8 runs, and so did that of one slice before this fix in 1 of 3 (MOV-832). With a higher scheduling priority, 3 of 3 runs refused the gateway and lost nothing.

**Tests.** `RouteCapacity.*` fail without the fix.
