# The cost of splits and sites

These runs asked whether existing workloads became slower while splits, rollouts, racks, site evacuation
and relays were added, and whether the new scenarios meet their targets at full size.
**`split-merge` does not finish, and `hot-tenant` misses two targets. `peak-crash` is worse:** its steady
p99 is 12 to 34 ms, against 8 to 10 ms before. For every other delay, the ranges of the two commits overlap.
`rack-loss`, `site-evacuation`, `wan-path-cut` and the rollouts met their targets in one run each.

## Method

Release builds of 1fb53e22 and b250e322 ran alternately, 1fb53e22 first, three times each and without a
warm-up run, on an otherwise idle 32-core AMD EPYC virtual machine. Each commit used its own lab. The
scenario files are the same in both. The 80 commits between them also contain bug fixes and a larger
scheduler quantum, so a difference cannot be attributed to one feature.

```sh
scripts/build
for name in hot-firewall peak-drain peak-crash; do
  build/bin/zinnia-lab run scenarios/$name.yaml --report $name.json
done
```

All 18 runs were valid, with no violation, lost packet or aborted move. Each cell lists all three
runs in order. **The machine's host was contended during the first two rounds**, so the third is the
most reliable:

| Figure | 1fb53e22 | b250e322 |
|---|---|---|
| Time that the virtual CPUs waited for the host in each round, s | 52, 162, 10 | 113, 60, 3 |

## `hot-firewall`, 20 moves

| Figure | 1fb53e22 | b250e322 |
|---|---|---|
| `move_max_median`, ms | 1.96, 5.40, 2.25 | 1.29, 2.09, 1.26 |
| `control_max_median`, ms | 1.28, 5.27, 0.99 | 0.85, 1.24, 0.60 |
| `move_max`, ms | 523.8, 23.6, 2.9 | 78.3, 3.8, 6.4 |
| `control_max`, ms | 18.6, 20.6, 3.2 | 6.3, 8.3, 6.1 |
| `worst_delay_ms` | 523.9, 23.7, 6.7 | 78.5, 8.6, 8.0 |
| `median_duration_s` | 0.62, 0.85, 0.72 | 0.58, 0.74, 0.56 |
| Steady p99, ms | 8.26, 4.98, 0.51 | 0.67, 0.50, 0.37 |
| `packets_per_total_core_s`, thousands | 96.0, 113.8, 100.0 | 87.4, 96.9, 97.6 |
| Elections | 0, 0, 0 | 6, 0, 0 |
| Wall time of the whole run, s | 146, 141, 138 | 143, 138, 135 |

## `peak-drain`

| Figure | 1fb53e22 | b250e322 |
|---|---|---|
| Committed moves | 404, 405, 410 | 410, 400, 410 |
| `move_max_median`, ms | 14.3, 18.5, 13.2 | 15.9, 14.3, 9.2 |
| `control_max_median`, ms | 7.2, 10.4, 10.3 | 7.8, 8.8, 7.7 |
| `move_max`, ms | 21.2, 24.8, 19.7 | 246.3, 14.5, 16.0 |
| `control_max`, ms | 12.0, 12.0, 14.0 | 9.1, 9.1, 14.8 |
| `worst_delay_ms` | 25.0, 29.1, 23.5 | 250.9, 18.9, 19.6 |
| `outage_max_ms` | 12.9, 24.8, 13.2 | 15.9, 14.3, 9.2 |
| `safe_to_stop_s` | 1.61, 1.64, 2.25 | 3.10, 2.04, 1.95 |
| Steady p99, ms | 5.8, 7.6, 6.0 | 6.2, 6.0, 6.0 |
| `packets_per_total_core_s`, thousands | 83.1, 79.1, 79.1 | 80.9, 88.6, 88.4 |
| Elections | 0, 28, 0 | 0, 0, 16 |
| Wall time of the whole run, s | 36, 39, 38 | 47, 38, 35 |

## `peak-crash`

| Figure | 1fb53e22 | b250e322 |
|---|---|---|
| `outage_max_ms` | 230.7, 158.3, 41.9 | 244.3, 211.4, 70.3 |
| `outage_median_ms` | 46.2, 68.4, 36.8 | 61.8, 95.5, 46.0 |
| `worst_delay_ms` | 234.2, 163.2, 45.2 | 249.4, 216.4, 74.3 |
| `reprotection_max_s` | 1.97, 13.80, 2.11 | 3.67, 7.82, 6.30 |
| Steady p99, ms | 10.0, 8.3, 9.7 | 16.8, 12.3, 33.6 |
| `packets_per_total_core_s`, thousands | 83.5, 88.0, 91.9 | 84.3, 86.9, 98.2 |
| Elections | 310, 294, 292 | 249, 332, 179 |
| Wall time of the whole run, s | 67, 118, 59 | 65, 74, 70 |

## What is worse

- In `peak-crash`, the steady p99 of every run of b250e322 exceeds that of every run of 1fb53e22, and it is
  highest in the least contended round. The median and the maximum outage are higher in each round, although
  their ranges overlap. The median of `reprotection_max_s` is 6.3 s against 2.1 s. The cause was not investigated.
- The first run of b250e322 had a move that added 246 ms in `peak-drain`, and six elections in `hot-firewall`.
  In that contended round, a move of 1fb53e22 added 524 ms, so these runs cannot distinguish either from noise.
- The median of `safe_to_stop_s` in `peak-drain` is 2.04 s against 1.64 s.

No run of either commit meets `peak-crash`'s target of 40 ms for the outage, or `peak-drain`'s targets of
15 ms for the worst delay, 3 ms for the steady p99 and 1.5 s until it is safe to stop. In `hot-firewall`,
the median move of b250e322 exceeds its control by 0.45 to 0.85 ms, against a target of 0.2 ms.

## The new scenarios

Each ran once on another virtual machine of that type, with little contention. The programs were an
**experimental build**: 7e74090f with a scheduler quantum of 1,048,576, a minimum receiver backlog of
512 KiB and a maximum commit lateness of 8 ms. b250e322 has that quantum, but keeps 256 KiB and 2 ms.
These four runs were valid and lost no packet and no state:

| Scenario | Result | Target | Other figures |
|---|---|---|---|
| `rack-loss` | outage 71.8 ms | 100 ms | protected again in 2.76 s; 80 elections |
| `site-evacuation` | safe to stop in 2.02 s | 10 s | 48 moves; 8 switches used before and after; worst delay 46.6 ms; no election |
| `wan-path-cut` | worst delay 160.3 ms | 300 ms | outage 143.0 ms |
| `hot-tenant` | `max_shards` 8; **`final_shards` 4; worst delay 348.8 ms** | at least 3; 1; 50 ms | 5 splits and 1 merge; steady p99 310 ms; no election |

### `split-merge`

Neither of two runs finished, so there is no verdict on loss or state. Neither had duplicated or reordered a packet.

- The experimental build was interrupted after 200 s. It was delivering 0.32M of 1.2M packets/s with a delay
  of 67 s, and had delivered 115M of 171M packets. At least the last four requests were refused.
- b250e322 ran for 95 s at the end of its second, contended round, to show the onset. The delay had already
  grown from 0.1 to 0.9 s in the 12 s before the first split. That split, from one shard to four, started at
  43.9 s and was unfinished 51 s later, against a target of 5 s:

| Phase of the split | Time, s | Sampled delivery, M packets/s | Sampled worst delay, s |
|---|---|---|---|
| Copy to shard 1 | 43.9 to 52.9 | 0.28 to 0.37 | 2.5 to 7.5 |
| Armed, waiting for shard 0 | 52.9 to 78.6 | 0.55 to 1.53 | 8.6 to 13.6 |
| Copy to shard 2 | 78.6 to 87.5 | 0.60 to 1.21 | 11.0 to 13.4 |
| Armed, waiting for shard 0 | from 87.5 | 0.94 to 1.35 | 10.1 to 14.6 |

### `nat-overload`

The experimental build was interrupted after 70 s, with 65.8M of 68.1M packets delivered. One run of
b250e322, at the end of its third round, took 55 s and was valid. All four moves committed, in a median of 1.46 s,
with no election. No tenant lost a packet. The bystanders waited at most 11 ms, against a target of
50 ms, and the overloaded NAT's packets waited up to 23.6 s.

### Rollouts from 558fa266

All three cases of `tests/namespaces/rollout_test.py` passed on the experimental build, with
`ZINNIA_ROLLOUT_SCENARIO=scenarios/gateway-drain.yaml`: 120 tenants and 1M packets/s, beside real TCP.

| Case | Duration under load, s | Packets sent | Packets lost | Flows lost |
|---|---|---|---|---|
| Upgrade and plain stops | 43 | 59,003,495 | 0 | 0 |
| Upgrade with a killed machine | 43 | 59,252,726 | 0 | 0 |
| Upgrade and rollback | 114 | 132,008,535 | 0 | 0 |

## Limits

- A target must hold in each of three runs, and the new scenarios ran once.
- These runs did not compare the overloaded NAT's rate with its saturated rate, or record each
  vswitch's final site in `site-evacuation`.
- `throughput`, `site-capacity`, `large-tenant` and the lane scenarios were not compared.
