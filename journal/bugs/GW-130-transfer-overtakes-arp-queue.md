# GW-130: a transfer reordered frames at a routed VXLAN lane

**How it showed.** Three of 50 seeds of `--transfers --vxlan-lanes --moves 40` reordered a packet. All three were routed, and one had no fault of the data plane.

**Cause,** inferred. The lane confirms the source shard's marker while that shard's frames still wait for ARP.

**Fix.** `apply` refuses a variable or changed shard count in a slice with routed VXLAN lanes. [vxlan-lanes.md](../vxlan-lanes.md) says what the marker would need.

**Cost.** Such a tenant must choose its shard count at creation.

**Test.** `GatewayGroupsTest.RoutedLanesRefuseAVariableShardCount`.
