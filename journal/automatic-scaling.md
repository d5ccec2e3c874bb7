# Automatic scaling

## Problem

A copy runs on the source's packet thread, so a split must start well before that thread is full. Splits and merges must not undo each other.

## Decisions

The thresholds were chosen by reasoning, and only [the estimate of a merge](bugs/OPS-310-consolidation-leaves-shards.md) was changed after a measurement. They are shares of the *usable* capacity, so they follow `max_utilization`.

| Question | Choice | Rejected |
|---|---|---|
| The signal | The load that is attributed to a shard | The switch's load. A switch that many tenants fill needs a move, not a split. |
| When to split | At 85%, which is 60% of a thread by default | `hot_utilization`, 85% of a thread, leaves little time for the copy. |
| How many shards | The sum of the loads, divided by 60% | One more whenever a shard is busy. One heavy flow would then split up to `max_shards` without relief, and a steep rise would take a cooldown for each shard. |
| A rising load | A forecast: the smaller rise of the packet rate in two intervals of 4 s that are 2 s apart, less the largest fall, extended by 10 s. It splits at 100% and leaves 85%. | One slope or a regression line extrapolates every step and burst. The CPU load's own trend includes each copy. The thresholds of the present load, applied to the forecast, gave 5 shards where 3 suffice. |
| When to merge | Only in a consolidation, up to a mean of 50%. The load must rise by 70% before the next split. | Continuously, after a quiet period. Any period oscillates with some pattern of bursts, and an idle shard costs little until switches are to be stopped. |
| The load for a merge | The present one | The peak of `peak_window_s`, by which a consolidation packs. Its default is 24 hours, so a tenant with a daily peak would never merge. The next split covers that peak. |
| Order in a consolidation | Merge, wait 3.5 s for load reports, and plan again | Planning merges and moves together would put buckets into the planner. |
| A split that cannot be placed | A failed operation with the reason, retried with exponential backoff | A silent retry would hide why `apply --wait` does not end. |

`sharding.automatic: false` exists for operators who size by hand, and for scenarios that count their splits.

With a rise of 4% of a thread per second on fake switches, a shard reached 64% without the forecast, and at most 56% with it.

## `hot-tenant`

Three runs of dfc8cbfa with later fixes to the copy, on an idle 32-core AMD EPYC virtual machine. All were valid, and lost no packet. [The single run before](cost-of-splits-and-sites.md)
had a steady p99 of 310 ms, with one generator thread for each side and other CPU sets.

| Figure | Target | Runs |
|---|---|---|
| `worst_delay_ms` | 50 | **82.6, 82.0**, 31.7 |
| `max_shards` | at least 3 | 7, 8, 8 |
| `final_shards` | 1 | **2, 2, 2** |
| Steady p99, ms | | 5.8, 3.7, 4.1 |
| Splits; the longest split or merge, s | | 5, 5, 5; 1.4, 1.5, 1.5 |
| Mean CPU load of a shard, sampled every 5 s of the rise | | 29 to 66% |

Both delays of 82 ms fell in the 5 s in which the rate had stepped to 1.04M packets/s, shortly before the samples show two shards. Their cause was not traced (MOV-311). All other seconds stayed under 50 ms.
The two final shards led to [a further fix](bugs/OPS-310-consolidation-leaves-shards.md).
I had taken eight shards for too many. They are not: with eight lanes, a shard [saturates near 1.6M packets/s](one-large-tenant.md), and each had about 1M.

## Not built

The CPU load includes state copies, so a long copy on a primary's switch can cause a needless split.

Primaries report no load for each bucket. A vswitch whose buckets are uneven but whose mean load is low is therefore not rebalanced, and a hotspot cannot name the one bucket that causes it.
