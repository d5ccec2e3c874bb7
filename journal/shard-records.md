# Shards in the controller

## Problem

Every rule of the controller (moves, repairs, recoveries, drains, adoption) works on one `VSwitchRecord`, and found its neighbors through `Port.peer_id`.
Shards should get all those rules unchanged, and splits and merges should later need no other records.

## Decisions

The alternatives were rejected by reasoning, and none was built.

| Question | Choice | Rejected |
|---|---|---|
| Configuration | The slice's record has one for the whole vswitch. The distributor derives a shard's when it sends it. | One entry for each shard would have left most loops unchanged. But a router's compiled routes can nearly fill a transaction, and 16 copies cannot. |
| Shard map | An `EndpointGroup` in the same entry. Deletion, link closures and adoption already compare two slice records, and so cover shards. Each replica returns the map in its outline, and the highest version wins after a restore. | A record `shard_maps/ID`, as first designed: each of those comparisons would need a second pair of records. A split must exclude an `apply` anyway. The cost is that a split rewrites the slice's record. |
| Shard 0 | It has the vswitch's ID, so that a running vswitch can later become shard 0 without a new link. | A separate ID for the whole |
| Names | `edge:2` in every existing `vswitch` field. No name contains a colon, and shells, URLs and YAML accept it. | An index field in seven messages. `.` separates ports, and `/` functions. |
| Views | The vswitch's view has the sums, and lists its shards. A program that looks for `edge` still finds its health and counters. | Only the shards' views |
| A silent shard | The sum of counters is absent, and a scan of flows fails. | A partial sum looks like a counter that has fallen. |
| Metrics | A `shard` label, and no series for the whole | Both would make every existing `sum` count twice. |
| Demand | Each shard has its measured load. Nothing is reserved from `limits`, so there was nothing to divide. | |
| Spreading | A new primary ranks switches by headroom, then by siblings on the switch and on its machine. In a plan, siblings multiply a primary's cost. | A hard constraint would refuse 16 shards on 8 switches, and block drains. A constant penalty would outweigh the load whenever shards outnumber machines. |
| `NeighborProof` | Not used for a shard or its neighbor | The proof needs all witnesses of a configuration version, and a split changes them without one. |

Two alerts needed a change. `min by (slice, vswitch)` of the health would have hidden one unavailable shard, and the flow limit applies to the sum.

## What real processes showed

- An update that ended a gateway's link to shards timed out, because each link's offset was compared with that of shard 0. The fake switches had reported zero for every offset. They now report a different one for each link.
- The lab's checker assumed that a stream is nearly in order. With one shard stopped for 6 s, old short flows took the server's slots from later ones, and 151 meter entries looked too high.
- With the generator over 1 s behind, a reply that another shard had overtaken was taken as 16M packets ahead. A run that had delivered all 40.7M packets reported 6.5M lost and one corrupted.
  A packet now counts as ahead only if it was sent after the last arrival. The cause is inferred from the source, and that run was not repeated.
