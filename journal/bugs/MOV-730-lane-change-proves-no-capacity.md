# MOV-730: a lane's drain or addition committed onto a narrow path

**Found by** a model tester of the core.

**Symptom.** A tenant sent 30 Mbit/s. A drain onto a gateway whose tunnels carried 25 Mbit/s lost 11,359 of 55,901 packets, and the addition of one with 10 Mbit/s lost about 8,000. The slice stayed `protected`.

**Cause.** Only the moves of vswitches, buckets and attachments with standbys asked for a capacity proof.

**Fix.** Each shard proves an equal share of the flows that would move, in both directions, before it first admits a lane and before a drain gives a lane further flows.
A VXLAN gateway withdraws only after its egress has moved, and announces only after its admission, so that covers the ingress of one slice too, [but not of several](MOV-831-slices-prove-a-new-gateway-alone.md). A failed proof is repeated each second, and the lane reports its rates.

Two first versions were wrong. A new lane's reports had backed off during the proof, so its first lease came up to 50 ms after its admission; it now reports at once.
And a refused lane sent padding without a pause, for as long as it waited.

**Cost.** A drain or an addition with over 1 Mbit/s takes the time of a proof. A failing proof delayed the packets of a simulated path of 17 Mbit/s by up to 163 ms. `apply --wait` does not end while a new lane is refused, and prints the rates.

**Not covered.** Flows that hash unevenly, and a lossy path.

**Second fix.** When one slice removed a gateway, the ingress of the group's other slices moved without a proof, because their lanes do not drain. The gateway now [proves the sum](MOV-831-slices-prove-a-new-gateway-alone.md) before it withdraws.

**Tests.** `LaneCapacity.*`, and `RouteCapacity.AGatewayWithdrawsOnlyIfTheOthersCarryTheIngressOfAllAttachments` for the second fix.
