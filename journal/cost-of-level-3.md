# The cost of feature level 3

The fixes of level 2 made the median move of `hot-firewall` six times slower. This comparison looked
for a similar regression in the fixes of level 3, and found none. The median move's excess delay fell
from 5.1 ms to 1.1 ms. Most delay targets are still missed.

## Method

Release builds of 558fa266 (level 2) and 92e4e7f4 (level 3) ran alternately, three times each and
without a warm-up run, on an idle 32-core AMD EPYC virtual machine. Each commit used its own lab.

```sh
scripts/build
sed 's/repeat: 20/repeat: 7/' scenarios/hot-firewall.yaml >scenarios/hot7.yaml
for name in peak-drain peak-crash hot7; do
  build/bin/zinnia-lab run scenarios/$name.yaml --report $name.json
done
```

All 18 runs were valid, with no violation, lost packet or aborted move. Each cell lists all three
runs in order.

## `hot-firewall`, 7 moves

| Figure | 558fa266 | 92e4e7f4 | Target | Runs of 92e4e7f4 that meet it |
|---|---|---|---|---|
| `move_max_median`, ms | 5.11, 5.13, 5.37 | 1.14, 1.20, 1.02 | control + 0.2 | 0 |
| `control_max_median`, ms | 0.54, 0.48, 0.76 | 0.50, 0.59, 0.45 | | |
| `move_max`, ms | 6.48, 5.65, 5.64 | 6.42, 5.79, 3.15 | control + 2 | 0 |
| `control_max`, ms | 1.30, 0.54, 7.17 | 1.04, 0.88, 1.09 | | |
| `worst_delay_ms` | 6.62, 5.77, 7.30 | 6.56, 5.93, 7.38 | | |
| `median_duration_s` | 0.58, 0.54, 0.57 | 0.63, 0.55, 0.57 | 1 | 3 |
| Steady p99, ms | 0.38, 0.35, 0.36 | 0.38, 0.37, 0.34 | 1 | 3 |
| `packets_per_total_core_s`, thousands | 94.2, 94.0, 97.7 | 96.1, 98.4, 94.1 | | |
| Elections | 0, 0, 0 | 0, 0, 0 | | |

## `peak-drain`

| Figure | 558fa266 | 92e4e7f4 | Target | Runs of 92e4e7f4 that meet it |
|---|---|---|---|---|
| `move_max_median`, ms | 25.7, 9.2, 9.2 | 15.4, 8.9, 9.0 | | |
| `control_max_median`, ms | 9.3, 13.0, 8.0 | 7.1, 9.0, 7.7 | | |
| `move_max`, ms | 27.6, 9.9, 11.3 | 21.7, 10.8, 9.7 | control + 3 | 2 |
| `control_max`, ms | 13.0, 20.9, 9.0 | 8.3, 13.0, 11.9 | | |
| `worst_delay_ms` | 31.2, 24.6, 15.3 | 25.3, 16.6, 16.4 | 15 | 0 |
| `outage_max_ms` | 27.6, 9.9, 10.3 | 15.4, 8.7, 9.7 | | |
| `median_duration_s` | 0.109, 0.078, 0.089 | 0.079, 0.076, 0.077 | | |
| `safe_to_stop_s` | 2.41, 1.40, 1.81 | 1.42, 1.94, 1.37 | 1.5 | 2 |
| Steady p99, ms | 6.0, 6.8, 5.6 | 5.6, 5.8, 5.6 | 3 | 0 |
| `packets_per_total_core_s`, thousands | 81.1, 85.7, 89.1 | 83.1, 84.7, 83.6 | | |
| Elections | 36, 40, 60 | 0, 20, 80 | 0 | 1 |

## `peak-crash`

| Figure | 558fa266 | 92e4e7f4 | Target | Runs of 92e4e7f4 that meet it |
|---|---|---|---|---|
| `outage_max_ms` | 77.8, 44.4, 222.8 | 40.4, 170.7, 49.6 | 40 | 0 |
| `outage_median_ms` | 48.0, 26.8, 37.0 | 29.3, 35.9, 37.7 | | |
| `worst_delay_ms` | 81.5, 48.0, 226.8 | 44.5, 174.5, 53.1 | | |
| `reprotection_max_s` | 2.84, 2.23, 2.74 | 2.46, 2.10, 1.70 | | |
| Steady p99, ms | 9.2, 8.1, 7.6 | 8.0, 8.0, 8.0 | | |
| `packets_per_total_core_s`, thousands | 90.2, 95.0, 92.3 | 92.4, 89.9, 89.4 | | |
| Elections | 293, 245, 282 | 232, 299, 316 | | |
| Wall time of the whole run, s | 56, 51, 51 | 61, 59, 59 | | |

## What may be worse

- A whole `peak-crash` run takes 5 to 8 s longer, although protection returns sooner. The cause was not
  investigated.
- The median of packets per core is about 2.5% lower in both peak scenarios. The ranges overlap, so
  three runs cannot distinguish this from noise.
- One `peak-drain` run had 80 elections, more than any run of 558fa266 here. An earlier run of 558fa266
  also had 80.
