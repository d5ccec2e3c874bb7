# MOV-34: joined rings drop packets in the other order of their vswitches (fixed)

**Found by** a model engineer who repeated MOV-27's script on an idle host, at efbd308.

**How it showed.** Two rings have backups 100 ms away and carry 75% of their rate. With r1 and r4 listed first, four runs lost 1,672, 690, 508 and 493 of about 351,000 packets without a fault.
a5a48f8 lost none in three runs, so this is a regression. 7ed4113 lost 182,324 in one.

**Cause.** [MOV-9](MOV-9-repair-yields-to-packets.md)'s fix limits the uncommitted log to 128 KiB until the path has shown a higher rate. At 100 ms, a router that logs a flow literally
needed several round trips to reach that flow's rate. Its neighbor's port carried two flows, and had little room because of [MOV-39](MOV-39-port-counts-uncommitted-outputs.md). The simulator loses packets in the first second.

**Fix.** That initial limit grows with the square of the round trip above 25 ms. Either this or MOV-39's fix ends the simulated loss at 100 ms; at 160 ms, MOV-39's alone does not.

**Cost.** The first burst of literals on a long, narrow path can overflow it, as in 7ed4113.

**Test.** `Router.JoinedRingsDropNothingWhileTheirLogsStart` fails without the fix.

On real processes the result is inconclusive. At load averages of 100 to 170 on 32 cores, one run lost nothing, and five lost 3,406 to 101,385. ebb3eb9 lost 20,954 beside them.

On an idle machine, the tester's script then lost no packet in five runs of 858a338, three of them with `--control`.
