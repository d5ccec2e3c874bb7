# GW-925: an update of `limits` erased the ingress policer's credit

**Found by** a model tester of clients. A gateway got a raised `limits.flows` while it read the backlog of a pause, and dropped 10,000 of 15,000 conforming frames as `rate_limit`.

**Cause.** Any change of `limits` replaced both token buckets, with the credits of pauses, of a slow gateway and of a lane change.

**Fix.** An unchanged rate keeps its bucket. A changed one keeps those credits, which are for frames that arrived under the former rate.

**Cost.** A tenant whose rate is lowered can exceed it by such a credit until that expires. An update of other limits no longer refills the burst.

**Test.** Nine cases of `UpdatedPolicerTest` fail without the fix. The tester's script lost none of 194,698 packets.
