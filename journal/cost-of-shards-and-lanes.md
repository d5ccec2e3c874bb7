# The cost of shards and lanes

This comparison asked whether tenants that use neither shards nor lanes became slower while those
features were added. **`peak-crash` is worse:** its median outage is 65 to 136 ms, against 45 to 53 ms before,
and one run had an outage of 886 ms. In `hot-firewall` and `peak-drain`, the ranges of the two commits
overlap for every figure.

## Method

Release builds of 8e885e3a and cb4e55f6 ran alternately, 8e885e3a first, three times each and without a
warm-up run, on an idle 32-core AMD EPYC virtual machine. Each commit used its own lab. The scenario
files are the same in both. The 99 commits between them also contain bug fixes and other changes, so
a difference cannot be attributed to shards or lanes.

```sh
scripts/build
for name in hot-firewall peak-drain peak-crash; do
  build/bin/zinnia-lab run scenarios/$name.yaml --report $name.json
done
```

All 18 runs were valid, with no violation, lost packet or aborted move. Each cell lists all three
runs in order.

## `hot-firewall`, 20 moves

| Figure | 8e885e3a | cb4e55f6 |
|---|---|---|
| `move_max_median`, ms | 2.21, 1.09, 1.24 | 1.90, 1.10, 1.12 |
| `control_max_median`, ms | 0.83, 0.92, 0.74 | 0.99, 0.51, 0.76 |
| `move_max`, ms | 4.78, 2.87, 2.72 | 8.73, 11.27, 1.83 |
| `control_max`, ms | 9.52, 8.03, 1.40 | 9.08, 1.01, 5.26 |
| `worst_delay_ms` | 9.7, 8.2, 8.6 | 9.2, 11.4, 5.4 |
| `median_duration_s` | 0.71, 0.55, 0.58 | 0.72, 0.56, 0.56 |
| Steady p99, ms | 0.41, 0.36, 0.38 | 0.39, 0.34, 0.39 |
| `packets_per_total_core_s`, thousands | 108.7, 99.8, 98.5 | 99.7, 100.0, 98.5 |
| Elections | 0, 0, 0 | 0, 0, 0 |
| Wall time of the whole run, s | 138, 136, 136 | 137, 136, 135 |

## `peak-drain`

| Figure | 8e885e3a | cb4e55f6 |
|---|---|---|
| Committed moves | 408, 410, 418 | 414, 413, 408 |
| `move_max_median`, ms | 23.9, 14.3, 15.3 | 11.4, 20.9, 13.9 |
| `control_max_median`, ms | 8.0, 8.7, 7.8 | 7.9, 11.7, 9.7 |
| `move_max`, ms | 44.8, 17.4, 16.1 | 12.0, 23.3, 16.9 |
| `control_max`, ms | 8.8, 12.5, 30.2 | 9.5, 14.3, 18.4 |
| `worst_delay_ms` | 48.7, 21.4, 34.0 | 15.9, 27.7, 23.0 |
| `outage_max_ms` | 44.8, 14.3, 16.2 | 12.0, 23.3, 14.3 |
| `median_duration_s` | 0.099, 0.088, 0.096 | 0.086, 0.096, 0.091 |
| `safe_to_stop_s` | 2.32, 2.94, 2.02 | 2.08, 3.42, 2.73 |
| Steady p99, ms | 6.2, 6.2, 5.9 | 5.9, 6.8, 6.2 |
| `packets_per_total_core_s`, thousands | 79.8, 79.8, 79.8 | 81.9, 78.2, 80.6 |
| Elections | 60, 40, 20 | 0, 0, 40 |
| Wall time of the whole run, s | 41, 42, 39 | 40, 43, 42 |

## `peak-crash`

| Figure | 8e885e3a | cb4e55f6 |
|---|---|---|
| `outage_max_ms` | 124.1, 181.1, 138.1 | 886.2, 153.7, 127.5 |
| `outage_median_ms` | 44.9, 52.6, 46.8 | 135.5, 64.7, 66.1 |
| `worst_delay_ms` | 128.5, 185.5, 142.0 | 890.4, 157.9, 131.6 |
| `reprotection_max_s` | 5.83, 3.89, 3.00 | 4.37, 8.99, 6.72 |
| Steady p99, ms | 8.7, 10.7, 8.9 | 20.4, 11.5, 9.4 |
| `packets_per_total_core_s`, thousands | 84.6, 86.9, 93.7 | 87.3, 84.0, 85.9 |
| Elections | 212, 279, 237 | 358, 202, 289 |
| Wall time of the whole run, s | 63, 61, 61 | 78, 89, 71 |

## What is worse

- In `peak-crash`, the median outage and the wall time of every run of cb4e55f6 exceed those of every
  run of 8e885e3a. Each crash waits until all vswitches are protected, so the wall time suggests slower
  reprotection. The cause was not investigated. No run of either commit meets the target of 50 ms for
  `outage_max_ms`.
- The worst move of one `hot-firewall` run added 11.27 ms, against a control of 1.01 ms. Control windows
  of other runs reached 9.52 ms, so three runs cannot distinguish this from noise.
- One `peak-drain` run took 3.42 s to become safe to stop, against a target of 3 s.

## Limits

- [The previous comparison](cost-of-level-3.md) ran on another virtual machine. Its figures for the peak
  scenarios are mostly better than those of both commits here, and the runs do not show whether the
  machine or the code is the reason.
- The saturated `throughput`, `site-capacity` and `gateway-drain` were not compared, so this record says
  nothing about the highest packet rate of one primary.
