# Automatic scaling

## Problem

A copy runs on the source's packet thread, so a split must start well before that thread is full. Splits and merges must not undo each other.

## Decisions

The thresholds were chosen by reasoning, and not tuned on a workload. They are shares of the *usable* capacity, so they follow `max_utilization`.

| Question | Choice | Rejected |
|---|---|---|
| The signal | The load that is attributed to a shard | The switch's load. A switch that many tenants fill needs a move, not a split. |
| When to split | At 85%, which is 60% of a thread by default | `hot_utilization`, 85% of a thread, leaves little time for the copy. |
| How many shards | The sum of the loads, divided by 60% | One more whenever a shard is busy. One heavy flow would then split up to `max_shards` without relief, and a steep rise would take a cooldown for each shard. |
| When to merge | Only in a consolidation, up to a mean of 50%. The load must rise by 70% before the next split. | Continuously, after a quiet period. Any period oscillates with some pattern of bursts, and an idle shard costs little until switches are to be stopped. |
| The load for a merge | The present one | The peak of `peak_window_s`, by which a consolidation packs. Its default is 24 hours, so a tenant with a daily peak would never merge. The next split covers that peak. |
| Order in a consolidation | Merge, wait 3.5 s for load reports, and plan again | Planning merges and moves together would put buckets into the planner. |
| A split that cannot be placed | A failed operation with the reason, retried with exponential backoff | A silent retry would hide why `apply --wait` does not end. |

`sharding.automatic: false` exists for operators who size by hand, and for scenarios that count their splits.

## Not built

Primaries report no load for each bucket. A vswitch whose buckets are uneven but whose mean load is low is therefore not rebalanced, and a hotspot cannot name the one bucket that causes it.
