# The controller's scale

Findings from one run of `many-slices` on a machine with a load average above 50. They show proportions, not achievable times.

| Phase | Observation | Consequence |
|---|---|---|
| Creation, 43 s | Each `apply` took 14 to 17 ms, the first like the last. It waits for two writes in sequence, the barrier and its own. | The cost does not grow with the slices. Only concurrent requests, or a barrier without a write, would lower it. |
| | The last 12 s were the lab's wait for protection, with one request per slice. | One list would do. That would shorten the measurement, not the product's work. |
| Drain of 1,030 moves | Every move includes the drained switch, so 8 run at a time. The first ones took 40 to 80 ms each. | See below. |
| Statistics of every slice | Each request built the view of each holding switch, which lists all its vswitches. | The switch's identity would do. |

## Tried, not adopted: more small moves at once

A move reserved a share of its switches' snapshot bandwidth: an eighth with 4,096 entries or more, and otherwise 1/32. With 300 slices, `move_max` was 28 and 51 ms with it, and 18 ms
without. Three other runs timed out on the overloaded machine, and the drain's time was not recorded. That does not justify a new default; it needs a comparison on idle cores.

## One profile

`many-slices` without its restart ran once under `perf record -e cpu-clock`, at a load average of 45 to 80. Creation took 35 s. In the whole run, the three controllers
used about 320 CPU seconds and etcd 74. The top 25 symbols were the kernel's, the allocator's, protobuf's (much of it JSON conversion) and five unresolved ones.
The profile was not split by phase, so it does not show whether a move's cost grows with the slices.

Two untested ideas:

- JSON conversion suggests that the controllers spend much of their time answering the lab's polls.
- The barrier of `Committer` is a write, while `ReadBarrier` needs none. Using the latter for requests would halve the writes of an `apply`.

## Open

Why the consolidation of `nightly` takes 147 s, where 558fa266 took 42 to 95 s, is not known.
