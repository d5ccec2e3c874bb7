# GW-760: a second drain reordered new flows during the first

**Found by** seed 9 of `zinnia-simulator --vxlan-lanes --moves 20`, after another fix had shifted its timing.

**Symptom.** One gateway had withdrawn, and the drain of a second began before the router had followed. A new flow's frame at the second gateway overtook an earlier one in the first gateway's socket.

**Cause.** Ranks order two claims of one port, and a gateway that loses flows goes first. A gateway took that rank as soon as it was to be drained, although it still gained flows while it awaited its turn. The ranks were then equal.

**Fix.** A gateway takes that rank when its withdrawal is the next change, and withdraws at least 100 ms later.

**Cost.** None was measured.

**Test.** `VxlanLanes.NewFlowsMoveInOrderToAGatewayThatAwaitsItsOwnDrain`, and `NewFlowsStayInOrderWhileTheRouterConvergesAndASecondDrainWaits` with a slow router. No run on real processes has shown the bug.
