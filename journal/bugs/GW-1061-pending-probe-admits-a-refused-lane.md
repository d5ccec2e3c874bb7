# GW-1061: a running lane's repeated probe let a refused lane start

**Found by** a model tester of [GW-536](GW-536-lane-keeps-firewall-result.md)'s fix, which caused it.

**Symptom.** A lane was refused for its router's filter. After a raise of the other gateway's MTU it started, and lost half of the group's flows.

**Cause.** A lane reports no path while its probes are pending. The waiting lane compared itself with the empty report, and found no defect.

**Fix.** A running lane without a report counts as flawless until it has one.

**Cost.** A lane with a defect waits for that report, for up to 1.5 s.

**Test.** `test_a_refused_lane_waits_while_a_running_one_tests_its_firewall_again` in `namespaces.anycast_path` fails without the fix.
