# Lanes at the vswitch

## Problem

An all-active attachment has a lane at each gateway. The vswitch must spread its outputs over them, keep each flow in order when it changes lanes, and keep one lost lane from stopping the others.
All of that must survive its own moves and failovers, without a controller. [The design](lane-records.md) has the messages and the client's part.

## Decisions

| Question | Choice | Rejected, by reasoning |
|---|---|---|
| Where a change is made | Every checkpoint calls `advance_lane_map()`, a pure function of the logged map, the group and the arbiter's decisions. The new map, its markers and its link resets are thus one record. | Markers in the next batch: a successor could inherit the map without them. |
| Confirmations | They are not logged. A new primary asks the lanes again, which costs one round trip if it starts during a change. | Logging them: every drain would wait for a second commit. |
| Steering | Rendezvous hashing of 1,024 buckets, each computed at its first packet. The map need not list buckets, and a plain eviction makes no lane wait. | A logged table: 1 kB in every checkpoint, including the one in a move's pause. |
| Admission | Only while the primary's path to the lane works | On any report: after a one-way cut, each reconnection would lose its flows' packets for another 350 ms. |
| Eviction by timeout | After the delay of a takeover, and only while another admitted lane and a backup keep answering probes. The delay starts again otherwise. | Always: a primary that is itself cut off would discard every queue when it returns. |
| Neighbors | Every lane counts for path proofs and transfers, with or without a session. A port without any reachable peer outweighs all single lanes. | Only admitted lanes: a primary that reaches none could admit none, and would never hand over. |
| A group that changes during a handoff | The first record of the term keeps the logged groups. | Taking the newer group at once: the handoff names links by index, so an offset could be applied to the wrong link. |

## A hole in the first design

Lane B waits at a marker for lane A, which is then evicted. That ends the wait, but the marker that makes the client close A's connection lies *behind* the waiting packets. A slow A could still deliver older ones.
Each assignment therefore lists the committed evictions, and a lane passes them to the client before it uses a later release.

## A wrong guess

The first build took another lane and a backup for working while their paths were not *unreachable*. In `--lanes --moves 50` seed 10786, an isolated primary evicted a busy lane before the verdicts on its idle paths,
which take 0.4 s longer. That record committed when the primary returned, and lost packets although no lane had failed.
One answered probe at the start of the delay missed an isolation that begins just after it. Both must now have sent a datagram within 0.2 s, throughout the delay.

## Tests

`LaneMapTest.FlowWaitsForEachFormerSessionOrFollowsItsEviction` checks the markers of 300 random changes against the real steering.
`LaneArbitration.*` cover the rules for a lost lane, and three mutations keep them strict. Two more of them failed when a move did not wait for an eviction, and when a lost lane's outputs were not logged.
`LaneTransfer.*` cover the weight of a port. `SuccessorCountsNoDropsForADrainedLane` changes a group during a handoff.
It found that the successor counted a drained lane's delivered packets as `link_reset`, because it had no acknowledgement yet.
