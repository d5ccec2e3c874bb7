# What counts as CPU load

**Problem.** Switches reported the share of time that the packet thread spent in batches. In the first
run of the hotspot scenario that was 99.3% at 400,000 packets/s through one firewall. The rebalance
moved two of eight tenants, continuous rebalancing made three more moves, and the busiest switch still
reported 98.7%, with a one-way p99 of 0.7 ms. Nothing was overloaded, and no move could lower the figure.

**Cause.** The thread starts a batch as soon as there is input. With a fixed cost `a` per batch, `b`
per packet and rate `r`, a batch takes `T = a / (1 - b r)`. The thread is always busy long before
`b r` nears 1; batches merely grow. The useful figure is `b r = 1 - a / T`.

**Change.** A batch counts only for its time beyond 50 µs. That constant is an estimate of `a` from the
one-way median (319 µs over about five batches), and was not tuned. With six firewalls per tenant, where
the switch delivered at most 750,000 to 810,000 packets/s, on a busy machine:

| Offered packets/s | Load before | Moves | Highest load afterwards |
|---|---|---|---|
| 600,000 | 84.6% | 4, by continuous rebalancing | 70.9% |
| 680,000 | 99.7% (a queue built up) | 2, then 2 | 81.4% |
| 1,000,000 | 99.6% (a queue built up) | 3, then 4 | 95.8% |

No run lost a packet. A saturated switch reports the rate that it manages and not the offered one, so
the first plan moves too little and a second is needed. Time during which the thread is preempted
counts as load.

**Many peers.** A shard between eight lanes sends to ten peers, and its fixed cost is far above 50 µs. A batch now leaves out 16 µs for each send if that is more,
in proportion to the unused part of the send's 65,000 bytes. That is the former constant divided among three peers, and was not tuned either. Gateways and switches with eight
or more active slices keep 50 µs, because their batches follow a timer. The fixed cost is still not gone: [a shard's load is far from proportional to its rate](bugs/OPS-310-consolidation-leaves-shards.md).
