# Admitting moves by bytes and round trips

**Problem.** A switch ran 8 moves with more than 4,096 entries, whatever they waited for. A drain's moves [mostly waited for a slot](full-size-of-0.3.1.md), and 100 tenants took 62 s to leave a site over 120 ms.

**Rule.** A move reserves its bytes divided by its least duration: 0.1 s, 30 round trips, and its copy at a quarter of the lowest limit. It reserves that on the source and the target of each copy, on their machines
and on their link, but not on members that copy nothing. A resource that refuses a move refuses all later ones in that dispatch, so small moves cannot starve the largest. Repairs share the same limits among themselves.

## Measured

`peak-drain.yaml` on a virtual machine of 32 cores, three alternating runs of three drains each. Its host took up to 6% of the CPU time, and more from the runs before the change.
The candidate also had [chains on one switch](chain-affinity.md). Neither build had the handoff that waits for events.

| | Before | After |
|---|---|---|
| The last move had committed, s | 2.3, 3.6, 3.2; 2.2, 2.7, 2.7; 0.8, 1.1, 1.4 | 2.0, 1.4, 1.8; 2.3, 1.3, 2.2; 1.2, 1.6, 1.8 |
| Half of the moves had started, s | 0.45 to 1.6 | 0.01, and once 0.35 |
| The last had started, s | 0.8 to 3.1 | 0.45 to 1.1 |
| Median copy, s | 0.04 to 0.11 | 0.26 to 0.53 |
| Longest copy, s | 0.6 to 3.4 | 1.1 to 2.2 |
| Arming to commit, median, ms | 26 to 106 | 51 to 144 |
| Median of each drain's worst added delay (control), ms | 53 (27), 75 (18), 12 (23) | 54 (13), 29 (8), 52 (12) |
| Estimate, s | 0.82 to 0.84 | 0.90 to 1.46, at 200 MB/s per switch; now 150 |

**The target of 0.9 s is missed, and the largest copy is the whole drain.** It ran from the first 10 ms to the last. A switch runs two background tasks of 56 KiB per poll, so that copy needs over a thousand polls of a busy thread.
No order of admission changes that; a copy off the packet thread would. [copy-thread.md](copy-thread.md) continues from here. The third run before the change was three times as fast as the others. It had 24 elections, and why it was fast is not known.
**The effect on tenants' delay is unresolved**: the runs differ more than the builds do. Concurrent copies share those two tasks, so a poll does not grow with their number, but more switches copy at once.

| On a shared machine, one run each unless stated | Result |
|---|---|
| `distant-evacuation.yaml` | Safe after 4.9 s. The median move took 4.1 s. |
| `drain-fragmented-capacity.yaml`; with a fifth less capacity, 91% full afterwards | 0.2 s in three runs; 0.34 s |
| 8 tenants of 400,000 flows, two drains | 2.2 and 1.5 s, against estimates of 0.6 and 0.9 s |
| A machine's loss halfway through a drain | Nothing lost; 8 moves aborted, and safe after 10 s |

## Wrong guess: bandwidth is the only bound

Without a count, the drain of `many-slices.yaml` started 1,024 moves on one switch. Their proofs and reports starved each other, 591 timed out while armed, and it took 69 s. With 64 and with 128 per switch it took 10 s, and once 26 s with 32,
on the same loaded machine. The counts therefore stay, as bounds on CPU time: 128 per switch and 256 in the cluster. The second was not measured, and neither was a consolidation at full size or `nightly.yaml`.

## What a plan copies

A consolidation kept the switches with the highest utilization. Where only packets are limited, a backup adds none, so it emptied switches with large backups and gave all backups to the least utilized one.
It now keeps the switches with the most state, and weighs what each machine receives. A learner copies from a backup on its own machine if there is one, so the packer prefers that machine.

| 50 random sites of 5 machines with 5 switches; share of all state | Before | After |
|---|---|---|
| Copied | 0.76 | 0.60 |
| Received by the busiest machine over the network | 0.20 | 0.09 |
| Switches emptied | 1,042 | 1,042 |

A drain weighs incoming bytes only lightly: a gigabyte counts like a full switch. Spreading a drain's copies evenly would leave a returned machine half empty and the others more loaded.
Open: rolling drains balance load and not counts, so in a model of `peak-drain` the fifth machine holds 233 small replicas where the first held 120, with or without chains.

## Transactions and timers

| `move_cost_benchmark`, 2,000 switches, per move | Before | Admission and chains | And the two changes below |
|---|---|---|---|
| Transactions | 0.38 | 0.13 | 0.13 |
| Writes | 10.3 | 8.6 | 8.5 |
| Messages per controller | 34.3 | 18.6 | 17.4 |

- The record of a handoff also frees the former members if the reports already allow it. The fake switches rarely report that early, and its share on real ones was not counted.
- A move that waits for its neighbor's handoff, and an operation that waits for bandwidth or for empty switches, are woken by the record or the report. Before these changes, the verdict came 24 to 35 ms after the last commit.
  It can now precede that report at a lagging controller more often, whose view then briefly says `do not stop`; the CLI waits for that to end.

**Not built: arming in the first write.** It would save one shared transaction, about 1% of a drain that one copy dominates. But every cancellation would need the source's logged refusal, and adjacent moves would
exclude each other for their whole copies. The limits on repairs were not measured by themselves.
