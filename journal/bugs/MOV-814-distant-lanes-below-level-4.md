# MOV-814: below feature level 4, a move to over 100 ms from VXLAN lanes stopped the slice

**Found by** a model tester of [MOV-600](MOV-600-distant-move-stops-vxlan-lanes.md)'s fix. With new programs at level 3, a move to a switch 160 ms away committed, and no datagram arrived afterwards. After the finalization, none was lost.

**Cause.** The longer lease needs level 4, and nothing replaced it below.

**Fix.** Below level 4, the controller aborts a planned move that raises a lease's delay to the documented limit of 150 ms, and names the finalization. It uses the round trips between sites, so the rule also holds with switches of 0.3.0.
A check by the target was rejected: its answer can only say that a path is missing.

**Cost.** Until the finalization, a drain cannot move such a vswitch to a distant site.

**Not covered.** The limit itself remains below level 4. A repair, a failover, the first placement and a new gateway are not checked against it, and neither is a distance within a site or one that no probe has measured.

**Tests.** `DistantVSwitchAtLevel3.*`. `AMoveDoesNotStopTheSlice` was the expected failure.
