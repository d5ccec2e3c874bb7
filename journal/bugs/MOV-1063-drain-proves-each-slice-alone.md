# MOV-1063: a gateway's drain proved each slice's ingress alone (fixed at feature level 4)

**Found by** a model tester of [MOV-831](MOV-831-slices-prove-a-new-gateway-alone.md)'s fix. It also occurred without that fix.

**Symptom.** Three slices with different primaries sent 12 Mbit/s each, and the remaining gateway had 26 Mbit/s. `zinnia drain` committed, and a quarter to a third of the packets were lost. So did the removal from all slices at once.

**Cause.** `RouteProof` was skipped if all lanes drained, and each shard proves only its own tunnel. The sum on one path would also have been refused for a primary's narrow link ([MOV-1064](MOV-1064-returning-gateway-fails-the-sum.md)), and after SIGTERM a refusal ends in an exit.

**Fix.** Every planned withdrawal proves the sum. If the one path is too narrow for it, that path proves only its own traffic, and the gateway sends padding for the remainder to up to 15 other primaries ahead of each send.
A link that the paths share then delays the train as if it carried the sum, and a primary's link does not. The query names those primaries, which needs feature level 4. Below it, a drain is as before.

| Option, not built | Objection |
|---|---|
| Prove the sum on the path to another gateway | It is refused if that gateway's link or each tunnel is limited, and gateways need not reach each other. |
| Refuse only if the draining gateway's path is faster | It misses two equal gateways that are each over half full. |
| Always load all paths | The load doubles until the measured path queues, so a wide one would overflow a narrow primary's link. |

A first version delayed drains beside splits (`DrainBesideSplits`): each update of an attachment restarted the proof. It no longer does.
On real processes at a load average over 100, 6 of 11 drains behind narrow primaries then did not withdraw in time. The vote for the withdrawal lapsed every other time, and for up to 3 s, which restarted the proof too. The checks now outlast that by 4 s. Three of four such drains then withdrew in 2.3 to 5.4 s, and one not in 12 s (MOV-1330).
The lapse was [MOV-1330](MOV-1330-short-silence-passes-for-an-ignored-route.md).

**Cost.** The proof runs beside the 200 ms for which a withdrawal waits anyway, but takes up to 9 round trips. A refused drain has moved the egress, and aborts after 10 s. A stopping gateway then exits as after any failed proof.

**Not covered.** The sum of the egress towards a gateway. Fair queueing at the shared link was only reasoned about, because the test kernel has no `fq_codel`.

**Tests.** `RouteCapacity.ADrainProvesTheSumOfAllAttachments` and `ARefusedDrainEndsWithoutLossAtALowerLoad` fail without the fix. `NarrowPrimaries.ADrainedGatewayWithdraws` checks the other direction.
On real processes with `tbf`, the drain of the symptom withdrew in 2 of 2 runs without the fix, and in 0 of 2 with it, which lost nothing. An earlier run that did not check its senders' rate withdrew too, by inference because they were starved.

**A lead.** The workload of the first test starts at 70% of the link at once. Without any drain, the simulated tunnels then stall for 8 s and lose packets, which resembles MOV-24 and was not traced.
