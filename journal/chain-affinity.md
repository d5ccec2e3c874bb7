# A chain's primaries on one switch

**Problem.** Placement spread every primary, so a firewall and its NAT sat on two switches and each packet crossed one more tunnel. A prototype of the packet path spent 1.85 us per packet on
two hosts and 1.31 to 1.57 on one.

## Options

| Option | Result |
|---|---|
| Fuse both functions into one vswitch | Fastest, but one could no longer move alone. Not built. |
| Only a discount in the planner's cost | Not enough, by reading: a rebalance and the packer move one replica at a time, and would divide what a drain has joined. |
| **Merge linked vswitches with equal replicas before planning, and expand the plan** | Chosen. The four planners needed no change. A discount of 30% beside a linked vswitch remains, so that drains and spreads join older chains. |

The backups share their switches too. A failover can still elect a different backup for each vswitch, and a [role exchange](primary-balance.md) then joins them without a copy.

A chain *fits* while it has at most four vswitches and uses at most half of a switch's usable capacity. Both bounds were chosen, not tuned. If the merged plan leaves a replica unplaced, a hotspot, a shared rack,
a replica in another site or 2% more switches in service, the unmerged fleet is planned too, and the better plan wins.

## Measured

`peak-drain.yaml` on an otherwise idle virtual machine of 32 cores, three alternating runs. Its host took up to 6% of the CPU time, and the candidate also had the balance of primaries.

| Steady state, ms | Before | After |
|---|---|---|
| Median | 6.2, 5.5, 5.4 | 4.5, 3.7, 4.0 |
| p99 | 14.2, 11.0, 17.3 | 9.2, 5.5, 8.1 |

In `move_cost_benchmark` with 2,000 switches and chains of five, a consolidation went from 1,680 to 1,360 moves, and from 34 to 19 messages per move.

**The cost** is coarser placement. The load of a new slice is unknown, so the 120 tenants of `site-sockets.yaml` start in turn on four switches. By Zipf's law the busiest then has 36% of the primaries' packets, where it had 28% (computed).
That needed the automatic balance. Placing them in alternating order would have helped only because that scenario creates its largest tenant first.

## Wrong guesses

- Merging without a bound on the length let a consolidation turn sixteen idle vswitches into one item that no spread divided.
- A repair first followed the *pending* set of a linked vswitch, and so chose the slow target of a move. It now follows only another repair.
- A merged item of four did not fit where three of its members would have ended a shared rack. Racks now count as a defect of the merged plan.

## In other events

| Event | Effect | Test |
|---|---|---|
| A move of one vswitch | Its neighbor is unchanged, and `has_requested_primary` keeps every plan from joining them. | `SharedSwitch.OneVSwitchMovesAloneUnderLoadAndStays`, `ChainPlacementTest` |
| The loss of their machine | Both successors rebuild from the gateway's copy. | `SharedSwitch.BothSuccessorsRebuildTheirPacketsFromTheGatewaysCopy` |
| A split | A vswitch with `sharding` belongs to no chain. | `FleetTest`, whose spread slices rely on that |
| An update | A new vswitch starts beside a linked one. Nothing else moves. | None of its own |
| An upgrade | Older chains stay divided until a drain or a spread. | `ChainTest.ADrainAndASpreadJoinTheChainsOfAnEarlierRelease` |
