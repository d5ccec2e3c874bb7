# Where packets wait for a batch

## Problem

`peak-drain` forwarded 70,000 packets per second of all switches' CPU time, against a target of 150,000. One tenant at 1M packets/s kept four
threads spinning, for 0.9 times the rate of nftables per CPU second, and 0.5 times through VXLAN. The targets are 2 and 1.

Unless stated, figures are from reserved cores of a Zen 5 virtual machine whose other cores compiled. Its speed drifts, so a temporary build changed between the variants
every 200 ms within one run. CPU times are means over a variant's 8 or so phases, and delays are medians of the phases' percentiles.

## What the kernel costs

Thread CPU time in us, with the other end on another core ([program](alternatives/socket-costs.patch)):

| Operation | Cost | Batched |
|---|---|---|
| Read 1,480 bytes that a Unix socket received in one write; in four | 2.0; 5.0 | io_uring: 2.0; 5.0 |
| Write them | 1.8 | io_uring: 1.8 |
| Send 300; 7,000; 64,000 bytes with UDP GSO | 4.8; 5.5; 8.3 | `sendmmsg`: 4.6; 5.4; 10.2. Connected sockets: 4.2; 5.0; 9.6 |
| Receive them | 0.9; 1.5; 5.2 | |
| Sleep and wake | 31 | |

**The guess that fewer system calls would help was wrong.** The cost is per socket buffer, mostly in cache lines that another core wrote last. Only fewer
reads, sends and wake-ups save anything, so packets must wait somewhere.

A packet of `peak-drain` passes eight queues. A wait in each is paid eight times, whereas a batch that forms at the ingress stays whole. So a busy gateway reads its
attachments once per *ingress period*. An attachment that delivered 64 KiB is read sooner, or its client would block. At first that limit was 16 KiB, which
split ordinary batches: 1.31 cores against 1.14 in the last row below, in two runs.

## One tenant

`throughput.yaml` at 1M packets/s, without pinning. The first five rows are one run, and the others a later one.

| Variant | Cores: gateways + hosts | Median, ms | p99, ms |
|---|---|---|---|
| Before | 2.00 + 2.09 | 0.15 | 0.25 |
| No spinning | 1.72 + 1.57 | 0.25 | 0.43 |
| And a period of 250 us | 0.92 + 1.17 | 0.45 | 0.80 |
| And both gateways read at the same instants | 0.88 + 1.05 | 0.50 | 0.85 |
| 500 us | 0.68 + 0.86 | 0.70 | 1.18 |
| 300 us | 0.81 + 1.02 | 0.55 | 1.40 |
| 600 us | 0.66 + 0.81 | 0.80 | 1.85 |
| **1,200 us** | 0.51 + 0.63 | 1.33 | 2.20 |

A period costs about 270 us of CPU time, and the packets 0.9 cores, which is the roofline of any batching. The chosen row is 1.25 times that.

| Per CPU second, one run each | 0.1.0 | Ratio to nftables | Now | Ratio |
|---|---|---|---|---|
| Stream, 1M packets/s | 246,000 | 0.87 | 894,000 | 2.8 |
| VXLAN | 77,000 | 0.48 | 188,000, 192,000, 194,000 | 1.6, 1.4, 1.4 |

The peer's own VXLAN figure varied from 118,000 to 172,000. VXLAN runs at 290,000 packets/s, where a period of 300 us gave 165,000 and 176,000. Its ingress gateway's CPU is 98% in the kernel or idle,
mostly receiving single packets, which the peer pays for too.

**This trades delay for CPU time, and no setting gave both.** A switch with `--packet-cpu` owns its core, so it still spins up to 2M packets/s, as in `hot-firewall`.
Without that option the period grows with the rate, like a network card's adaptive coalescing. One TCP connection did not get slower: 5.9 to 7.1 Gbit/s over TAP and 2.9 to 3.2 over
VXLAN, against 5.8 and 2.9.

## Many tenants

`peak-drain` without its events needs more cores than could be reserved. This is half of it: 6 switches, 4 gateways, 64 tenants and 500,000 packets/s.
The last five rows are a later run, after [cheaper visits](slice-rounds.md).

| Period; batch interval, us | Cores: gateways + hosts | Hosts' sends; tasks, 1,000/s | Median, ms | p99, ms |
|---|---|---|---|---|
| None; 300 | 2.66 + 4.23 | 110; 598 | 2.8 | 4.4 |
| 1,200; 300 | 2.13 + 3.60 | 90; 464 | 3.2 | 4.8 |
| **The same, sleeping on a timer alone** | 2.11 + 3.55 | 87; 466 | 3.2 | 4.7 |
| The same, with pinned threads | 1.99 + 3.34 | 86; 467 | 3.1 | 7.3 |
| 1,200; 150 | 2.20 + 3.87 | 105; 619 | 2.4 | 3.8 |
| 1,800; 200 | 1.96 + 3.29 | 73; 443 | 3.2 | 4.8 |
| 2,400; 100 | 2.12 + 3.21 | 57; 345 | 2.9 | 4.9 |
| 2,400; 200 | 1.88 + 2.96 | 59; 344 | 3.5 | 5.5 |
| 2,400; 300 | 1.82 + 2.78 | 55; 336 | 4.1 | 5.7 |

The whole scenario on 20 cores gained less: 11.95 cores before and 10.8 after, and 8.3 with a period of 4 ms. **On an idle Zen 3 the period alone gained nothing**: 68,000 against 70,000,
in one run each. Its switches are busy 80% of the time, so a batch probably outlasts the interval, and time saved goes into smaller batches.
With the cheaper visits and [cipher](cipher-choice.md) too, Zen 3 reached 84,000 to 97,000 without the events, at a p99 of 9 ms, and 110,000 with a period of 2.4 ms.

**The target is missed**, and no setting comes near it. An estimate of the whole scenario's roofline, from its counts and the costs above:

| Part | Cores |
|---|---|
| Reading the generator's writes, of a few packets each (from the profile) | 1.5 |
| 110,000 writes to tenants | 0.2 |
| 160,000 UDP sends and receives | 1.1 |
| 30,000 wake-ups | 0.9 |
| AES-GCM over 1.3 GB/s, twice (from the profile) | 0.5 |
| Two table lookups per packet, and copies, as in [tunnel-sessions.md](tunnel-sessions.md#roofline) | 1.0 |
| Sum; the target allows 6.7 | 5.2 |

The measurement is 2.1 times that. The difference is 900,000 task runs of about 6 us, on slices that have left the cache.

## Tried and dropped

| Idea | Result |
|---|---|
| Adjacent vswitches of a slice on one switch | The p99 fell from 8.3 to 7.1 ms, at the same CPU time: local messages start a new batch at once. Every drain would have to keep the pairs together. |
| All of a switch's second backups served at the same instants | 12% fewer sends, and 1% less CPU time on hosts. |
| Hosts' batches on the common clock too | 6% less CPU time on hosts, and 1 ms more delay. |
| Gateways reading at different instants | No difference under many tenants, and 8% more CPU time under one. |

## Several gateway threads

A [prototype](alternatives/gateway-threads.patch) reads and writes a multi-queue TAP device, or `SO_REUSEPORT` sockets, on further threads. Two runs of 1 s, with 48 flows:

| Threads | 64 bytes, TAP, Mpps | VXLAN | One TCP connection, TAP, Gbit/s | VXLAN | VXLAN packets per CPU second, on one CPU per gateway |
|---|---|---|---|---|---|
| 0 | 0.38, 0.39 | 0.41, 0.39 | 5.0, 5.1 | 3.0, 3.8 | 173,000 |
| 2 | 0.57, 0.57 | 0.75, 0.72 | 5.5, 6.1 | 4.1, 4.1 | 136,000 |
| 4 | 0.95, 1.08 | 0.73, 0.78 | 5.8, 5.6 | 3.5, 3.8 | |

It raises one attachment's rate 2 to 2.6 times, and lowers the rate per core. Frames in a thread's queue could also be written after the
[lease](gateway-moves-and-takeovers.md) has ended. More gateway processes scale over attachments without that risk, so the prototype is not in the product.

## Source ports

A VXLAN attachment sends from 8 sockets, chosen by a hash of the inner packet. Any port per packet would need a raw socket, which has no GSO. A hash of the inner ports would
separate a flow's fragments from its whole packets, so ports count only for TCP that cannot be fragmented. Tunnels keep [one port per switch](tunnel-sessions.md#not-built).
