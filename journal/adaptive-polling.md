# Adaptive polling in the packet thread

## Problem

A packet crosses several processes, and each pays a wake-up if it sleeps between batches. Spinning
removes that, but 2,000 mostly idle switches must fit in 2 cores, and a whole cluster must work on a
2-core machine.

## Decision

The thread keeps a moving mean of its idle periods (weight 1/8, samples capped at 8 times the
limit) and spins on `epoll_pwait2` for up to `--poll-us` only while that mean is under the limit. A
spin iteration longer than 100 us means that it was preempted, and suspends spinning for 50 ms.

## Measurement

Two gateway processes with their attachments linked directly, on loopback. A polling client sends
one 60-byte frame at a time into one unix socket and times its arrival at the other, for 1 s per
run. Three alternating runs per cell. The 32-core machine was running other builds (load average 18
to 24), so the p99 values mostly show scheduling. CPU is that of the sending switch, in cores.

| Minimum send interval | `--poll-us` | Median, us | p99, us | CPU |
|---|---|---|---|---|
| none | 0 | 63, 75, 99 | 2072, 2704, 2414 | 0.30 to 0.32 |
| none | 100 | 15, 18, 18 | 118, 127, 78 | 0.83 to 0.96 |
| 50 us | 0 | 63, 101, 99 | 1367, 2643, 678 | 0.27 to 0.43 |
| 50 us | 100 | 19, 18, 18 | 134, 159, 87 | 0.87 to 0.94 |
| 1 ms | 0 | 139, 146, 171 | 322, 246, 3381 | 0.10 to 0.12 |
| 1 ms | 100 | 141, 147, 167 | 437, 261, 3045 | 0.11 to 0.12 |
| 50 us, all three processes on 2 cores | 0 | 56, 57, 46 | 3638, 3450, 3723 | 0.13 to 0.21 |
| 50 us, all three processes on 2 cores | 100 | 44, 43, 42 | 264, 263, 247 | 0.48 to 0.50 |

Spinning cuts the median to about a quarter under dense traffic and costs nothing measurable at
1,000 packets/s, where it stays off. It did no harm with three busy threads on 2 cores.

200 switches without slices, each connected to three controller stubs, used 0.057 cores together
over 10 s and 1.9 MiB each (proportional set size), in one run. That extrapolates to 0.6 cores for
2,000.

## Not measured

Limits other than 100 us, unconditional spinning, the preemption rule by itself, and a whole loaded
cluster on 2 cores.
