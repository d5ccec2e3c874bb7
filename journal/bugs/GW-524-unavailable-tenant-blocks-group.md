# GW-524: one tenant's unavailable vswitch made a gateway's stop lose other tenants' packets

**Found by** a model tester of gateway groups.

**Symptom.** One tenant had lost its primary and a backup. A gateway of the group got SIGTERM, kept its route for 10 s and exited, and a healthy tenant lost about 100 packets.
The log blamed the other gateways' announcements.

**Cause.** A draining lane voted to keep the gateway's route until each of its shards had moved the egress, which an unavailable shard never does.

**Fix.** Only a shard whose lease the lane holds keeps the route. The gateway withdraws, and the other tenants' lanes drain. The lane of the unavailable vswitch keeps its frames,
and finishes its drain if the vswitch returns in time. Claims keep those frames in order. The drain's error then names that attachment.

A restarted gateway still does not announce while it cannot start a lane that runs elsewhere: it would drop that tenant's frames, which the other gateways queue.

**Cost.** A drain that aborts for an unavailable vswitch has withdrawn the route, and the gateway announces again only after `zinnia uncordon`.

**Test.** `VxlanLanes.DrainedGatewayWithdrawsDuringAnOutageOfTheVSwitch`.

**The announcement (open).** Two designs were examined, and neither was built. Exempting an unavailable vswitch in the controller turns a delay for the other tenants, who keep their remaining gateways, into a loss for that one.
Holding its frames in the joining lane is lossless only until another route changes: the other lanes do not ask a lane that no shard has admitted, so later frames would overtake the held ones.
`NewVxlanLane.KnownBugAnUnavailableVSwitchPreventsTheAnnouncement` is the expected failure, and `unavailable_tenant_blocks_group.py` still fails for that reason.
