# GW-534: a gateway without a controller drops a new tenant's frames

**Found by** a model tester of the fabric's edge.

**Symptom.** A tenant that was added while one of two gateways reached no controller lost over half of its datagrams, for as long as that lasted.

**Cause.** Only a controller told a gateway of a new attachment.

**Fix.** Each heartbeat has the highest attachment ID for which the gateway holds a lease. A gateway that knows no such high ID has fewer leases than that one, and withdraws by the existing rule.
Refusing the `apply` would let one dead gateway block every new tenant, and would miss a gateway that resumes after a pause.

**Cost.** The new tenant still loses that gateway's share for about 1 s. Its slice is `degraded`, and `apply --wait` does not succeed.

**Test.** `test_a_gateway_without_a_controller_withdraws_for_a_new_tenant` in `namespaces.anycast_path`.

**A change of `vxlan.vni`** still lost half of that tenant's frames, as a model tester of the fix showed. Each heartbeat now has the VNI and both addresses, with the update's version.
A lane that hears of later, different values has a defect of its path: it ends its session once an updated lane holds a lease, which moves its egress, and its gateway withdraws.
`VxlanLanes.GatewayThatMissesAChangeOfTheVniWithdraws` fails without that.
