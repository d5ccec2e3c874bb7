# FN-943 to FN-947: a NAT's count of losses in upgrades, shards and updates

**Found by** a model tester of the operator's tools, on real processes. All concern [FN-540](FN-540-replies-reach-another-subscriber.md)'s fix, which caused FN-947.

| ID | How it showed | Cause | Fix |
|---|---|---|---|
| FN-943 | After one loss under 0.3.0, the upgrade and another loss, 196 of 300 replies reached other subscribers. | 0.3.0 counted the loss only in the placement, and a primary logged that count only with an update. | A primary logs it whenever the log has another. That also corrects a survivor's estimate. |
| FN-944 | After a merge or split of shards with different counts and a later loss, up to 97 of 600 did. | The shard had mappings in both ranges. | The controller marks the target of such a transfer, and counts its next loss as repeated. |
| FN-945 | A merge after one shard's loss misdelivered 92 of 600. | The count belongs to the shard, and the buckets left it. | The controller refuses that transfer during the period, also in a running resharding. A load balancer writes its hold of all ports into the table, which transfers. |
| FN-946 | A change of `ports` or `recovery_ports` in the period misdelivered up to 51 of 200. | Only a slice with `remote_replica` was checked. | Every NAT is. |
| FN-947 | Each split long after a loss refused the new shard's flows, with 41% of the ports free. | A new shard inherits the count, and its clock starts at zero as after an empty restart. | The inherited count says which periods have ended. |

**Rejected on paper.** A count and a clock for each bucket, in a table that transfers, would refuse nothing. An empty restart loses that table, so FN-944 needs the controller anyway, and a peer of 0.3.0 cannot read it.

**Cost.** After one shard's loss, merges wait for up to 126 minutes with default timeouts. So do changes of `ports` and shorter timeouts after any loss, a cold start included.
A marked shard has 7,056 UDP and ICMP ports per address for 420 s after its next loss. The count has three flags in bits that no release has used.

**What remains.** TCP has no third range, so a marked shard's TCP mapping can be reused towards the same server. A transfer that has cut over when its source loses its state still completes.
A split during the period starts a whole period in the new shard, since the placement has no age.

**Test.** `NatStateLossTest.*`, `StateLossCountTest.*`, `EmptyRestartTest.ANewShardHasAllPortsIfThePeriodHasEnded` and `DirectFlowTest.TheHoldOfAllPortsAfterALossOfStateFollowsItsBuckets` fail without the fixes.
