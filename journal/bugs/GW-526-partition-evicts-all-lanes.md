# GW-526: two shards evicted all lanes in a partition

**Found by** a model tester of sites.

**Symptom.** Two sites each had a shard and a stream lane. After their partition nothing passed, and the slice was `protected`.

**Cause.** Each shard evicted the other side's lane, and a new session needs every shard's admission. Health took a joining session for a lane without a client.

**Fix.** A shard evicts a silent stream lane 1 s later for each lower shard that it does not reach. The order is that of the shards, so all attachments keep the same side. The delay alone failed: the evicted lane reconnected, its own side's shard admitted it, and that justified the second eviction. So such a shard also needs a working session that is older than the silence. An attachment whose sessions are all joining is `starting`.

Starting a session with some shards' admission was rejected: a shard that has not admitted a session cannot answer for its loss.

**Cost.** A silently lost stream lane is evicted 1 s later for each unavailable lower shard, unless the client reports it. The order rests on time: if the sides suspect the lanes more than 1 s apart, both can still evict. VXLAN lanes are unchanged.

**Test.** `LanePartition.FlowsOfOneShardContinue` and `LanesTest.AttachmentWhoseSessionsAllAwaitAdmissionIsNotProtected`.
