# GW-810, GW-811, GW-812: regressions of the lanes' uplink and router proofs

**Found by** a model tester of the second fixes of [GW-513](GW-513-lane-without-uplink-keeps-egress.md) and [GW-530](GW-530-lane-proves-no-path.md).

| ID | Symptom | Cause | Fix |
|---|---|---|---|
| GW-810 | Where all lanes had one defect, a restart in place ended the others, and lost over 400 datagrams. | The new program reported no defect for the 1.5 s that confirm one. | A lane whose probes are pending reports no path. One that has had no BGP session proves no uplink. |
| GW-811 | After a filter for all gateways was added, a maintained one never returned. | A running lane kept its first full-sized result for good. | It repeats the probe every 2 s. |
| GW-812 | A gateway whose address had moved to a bridge got no lane. | The interfaces of the BGP sessions were cached until the sessions' addresses changed. | The cache lasts 500 ms. |

**What failed.** With the repeated probes, a new lane took the cached result of its drained predecessor, and started behind a new filter. It now accepts no result older than itself.

**Cost.** Each gateway of a group sends its routers six datagrams every 2 s, and dumps its addresses twice a second.

**Tests.** `test_a_restart_in_place_ends_no_lane_with_the_same_defect` and `test_a_gateway_returns_after_changes_that_keep_its_path` in `namespaces.anycast_path`. The tester's three scripts pass.
