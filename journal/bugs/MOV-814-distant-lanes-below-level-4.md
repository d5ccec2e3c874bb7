# MOV-814: below feature level 4, a move to over 100 ms from VXLAN lanes still stops the slice (open)

**Found by** a model tester of [MOV-600](MOV-600-distant-move-stops-vxlan-lanes.md)'s fix. With new programs at level 3, a move to a switch 160 ms away committed, and no datagram arrived afterwards. After the finalization, none was lost.

**Cause.** The longer lease needs level 4, and nothing replaces it below.

**Proposed fix.** Below level 4, abort a move that would need an extension of the lease. It was not attempted.

**Test.** `DistantVSwitchAtLevel3.KnownBugAMoveStopsTheSlice` is the expected failure.
