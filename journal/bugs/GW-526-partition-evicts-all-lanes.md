# GW-526: two shards evicted all lanes in a partition

**Found by** a model tester of sites.

**Symptom.** Two sites each had a shard and a stream lane. After their partition nothing passed, and the slice was `protected`.

**Cause.** Each shard evicted the other side's lane, and a new session needs every shard's admission. Health took a joining session for a lane without a client.

**Fix.** A shard evicts a silent stream lane 1 s later for each lower shard that it does not reach. The order is that of the shards, so all attachments keep the same side. The delay alone failed: the evicted lane reconnected, its own side's shard admitted it, and that justified the second eviction. So a session justifies an eviction only once its lane has reported the admission of all other shards. At first only the later shards had such a rule, and the first shard still evicted the last lane if its suspicion came over 1 s late. An attachment whose sessions are all joining is `starting`.

Two shards also ended each other's VXLAN lanes if those still received the evicting shard's messages, as in one-way cuts. A VXLAN lane now learns of its eviction only from the answer to its report,
so it keeps serving the other shards while it could not be admitted again. That is the state of a two-way cut, which already worked.

Starting a session with some shards' admission was rejected: a shard that has not admitted a session cannot answer for its loss.

**Cost.** A silently lost stream lane is evicted 1 s later for each unavailable lower shard, unless the client reports it. With shards, each new session sends one more report. A VXLAN lane hears of its eviction up to 50 ms later.

**What remains** is two evictions within one round trip of the client. `LanePartition.KnownBugTwoEvictionsWithinARoundTripStopAllFlows` shows it with a client up to 200 ms away, if the second shard's cut starts 925 to 975 ms after the first.
The shards cannot reach each other, so any rule by time has such a window. Closing it needs a session that starts without the other side's shard, or an eviction that waits for the client, and the first was rejected above. The second would let a client that stops reading block every eviction.
A partition that heals for 1 to 150 ms and returns did not show it in 28 simulated cases, of which `InterruptedLanePartition.*` keeps 12. A lane that has left cannot start again until every shard admits it.

**Test.** `LanePartition.*` and `LanesTest.AttachmentWhoseSessionsAllAwaitAdmissionIsNotProtected`.
