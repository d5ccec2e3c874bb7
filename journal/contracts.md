# Admission of contracts

## Problem

A slice had only ceilings. Three slices of 1 Tbit/s each were accepted on a link of 100 Mbit/s, and the headroom stayed at 100%.
A sender can give committed traffic priority only if the commitments on each link and thread fit it, so admission comes first.

## Decisions

| Question | Choice | Alternatives, and why not |
|---|---|---|
| Where reservations are stored | Nowhere. `CapacityLedger` derives them from the placements. | A record for each link needs a release on every path that ends a move, and a repair after each restore. A derived value cannot leak. |
| How two controllers avoid taking the same rest | Each transaction that raises a total rewrites one empty record, `contracts`. | Rewriting `fleet` would invalidate every running plan. The first test of this passed without the record, because two *creations* already conflict on their gateways' claims. Two updates do not: without the record they reserved 112.5 of 90 Mbit/s. |
| What a switch gets | `Port.commitment`, in the vswitch's configuration. | A grant in the placement would be newer, but the configuration is in the log, so it follows a handoff and a failover without a controller. |
| One side of a link without a contract | It does not limit the other side. | With the plain minimum of both sides, a contract on only one attachment would commit nothing. |
| What a move reserves | For each link of the slice, the maximum over the present and planned sites of its two ends. | Present plus final state is too little: while a chain moves, its inner link crosses between the two sites. The maximum is per link, so a chain of two that leaves its gateways' site reserves three crossings, where at most two occur at once. |
| How plans see a switch's commitments | As a CPU share and a packet rate, at least as high as the measured ones | A fifth resource in `Load` is exact, but changes every planner and about 30 initializers. The share is that of the present switch, so on unequal switches a plan can choose a target that the dispatcher then refuses. |
| How plans see links | One callback, `SliceFilter`, into the same ledger | A second ledger on the planner's indexes would repeat the rules. |
| Failovers and repairs | Never wait. `ContractAtRisk` reports the result. | A missing primary is worse than a slow one. Only the CPU share enters their placement, and that never refuses a switch. |

## Wrong guesses

- **A switch's packet capacity is what it can guarantee.** The unit tests passed, and the first test on real processes admitted twice the intended limit. The default of
  `--capacity-packets-per-s` is 4M, which one tenant with large batches reaches. With 120 tenants, a host thread saturated at about 620,000 packets/s of its vswitches
  and a gateway at about 425,000 (computed from [the lossless rates](packet-path.md)). The setting `committable_packets_per_s` therefore defaults to 400,000.
- **The ledger can be computed for each request.** That reads every slice with a contract in one turn of the event loop, for each `apply`, move and status.
  It is now updated by the changed slice, and checked against a recomputation in every poll of the tests.

The 64 bytes of log for each packet are an estimate, and were not measured for each function.

## Beside other features

| Event | Behavior | Test in `ContractsTest`, unless named |
|---|---|---|
| Move | Reserves both ends until the commit. A queued move is checked again at its start. | `AMoveReservesBothEndsUntilItCommits`, `AQueuedMoveAbortsIfItsCapacityHasGone` |
| Split, lanes | Refused with a contract | `Contract.ShardsAreRefused` |
| Failover | Proceeds, and may put contracts at risk | `AFailoverAndItsRepairExceedTheCapacityAsPredicted` |
| Update | Only increases are checked. No link drains. | `AShrunkenLinkPutsContractsAtRiskAndBlocksOnlyIncreases`, `ContractTest.IsAddedMovedAndRemovedUnderTraffic` |
| Restart in place | The commitment is part of the port's configuration. | The feature audit's case `contracts`, for packets and flows |
| Restore | A running slice is adopted without admission. | `ARestoreAdoptsARunningContractThatNoLongerFits` |
| Upgrade | Needs level 5 | `ContractsAtLevel4Test` |

Not built: queueing delay in `max_delay_ms`, the refusal of a switch under CPU contention, and a choice of site by link capacity when a slice is created.
