# The figures of 0.1.0

This is the performance page of commit c969974, with the first protocol and the targets of that time. Its lab
[understated long delays](lab-definitions.md). The column "Version 0.1.0" is an earlier commit with the same version number.
[docs/performance.md](../docs/performance.md) has the current figures.

Down to [Attachments](#attachments), figures are from two idle 32-core AMD EPYC virtual machines: Zen 3, without AVX-512, and Zen 5. They use loopback,
with two backups, encryption and the checker on. No run broke a promise. Parentheses hold the range around a median of three runs, and other figures are
single runs. A virtual CPU's speed varies by up to 1.6x for seconds at a time.

## Moves and failover

Delays are in ms, on Zen 3. Excess delay and its control, the same measurement without a move, are defined in [the lab's report](../docs/lab.md#the-report).
Each switch has a [`--packet-cpu`](../docs/switch.md#cpu-and-memory), and in `hot-firewall` and `failover` also a `--send-cpu`.

| `hot-firewall` | Target | 20 moves | 5 moves after 3 s of warm-up | Version 0.1.0, alternating with those | Met |
|---|---|---|---|---|---|
| Median move's worst excess delay | 1 | 0.67 | 0.79 (0.73 to 0.97) | 2.2 (1.5 to 2.4) | yes |
| Its control | | 0.47 | 0.71 (0.67 to 0.73) | 1.8 (1.1 to 2.2) | |
| Worst move, above the control's worst | 5 | 0.0 | 0.2 (-2.8 to 0.3) | -0.2 (-3.3 to 0.5) | yes |
| Bystanders' p99, above the control's | 0.5 | 0.40 | 0.32 (0.29 to 0.34) | 0.23 (-0.13 to 0.36) | yes |
| Steady one-way p99 | 1 | 0.32 | 0.34 (0.33 to 0.34) | 1.6 (1.5 to 1.9) | yes |
| Steady one-way median | | 0.14 | 0.14 in each | 0.24 (0.23 to 0.26) | |
| Duration of a move, s | 2 | 0.63 | 0.61 (0.60 to 0.61) | 0.82 (0.81 to 0.99) | yes |

In a separate series of three runs, the tag `baseline-v1` had 2.3 (2.2 to 2.5) in the median move and a steady p99 of 2.2 (1.9 to 2.3).

![One-way delay through five moves of hot-firewall](../docs/images/move-delay.svg)

The plot is a run on Zen 5, in intervals of 0.1 s. That machine's own stalls were longer: the median move missed the target with 1.3 ms, and its control was 2.0.

| Scenario | Figure | Target | Measured | Met |
|---|---|---|---|---|
| `move-10k`, 5 moves | Median move's worst excess delay | 1 | 0.41; control 0.22 | yes |
| `move-10m`, 4 moves | The same | 1 | 0.36; control 0.54 | yes |
| `wan-move`, 10 moves | The same, over an RTT of 20 ms | 23 | 4.3; the worst move 21.9 | yes |
| `wan-copy`, 2 moves | Bystander's p99, above the control's | 2 | 0.8; -0.9 to 2.4 in three earlier runs | in 3 of 4 runs |
| `failover`, 10 faults | Median outage after a primary's loss | 50 | 49.1 (46.3 to 49.9); 44.8 on Zen 5, with 6 faults | narrowly |
| | Longest outage | 100 | 51 (50 to 53) | yes |
| | Packets lost with a backup | 0 | 0; the longest wait was 2.0 | yes |
| 1M packets/s, on Zen 5 | [Median delay that the commit adds](cpu-per-packet.md#the-delay-of-a-commit) | 0.15 | 0.04 in each of three runs | yes |

These targets need idle cores. Beside 30 compilers, a run on Zen 5 had 28 ms in `hot-firewall`'s median move and a median outage of 578 ms.

## Throughput

**Lossless rate.** A search with short trials is followed by trials of 30 s in steps of 10%, which need a one-way p99 under 5 ms. Each figure is one search.

| Scenario | Target | Zen 3 | Zen 5 | Met |
|---|---|---|---|---|
| `throughput` (firewall and NAT), M packets/s | 6 | 2.7; the p99 was 5.9 ms at 3.0 | 4.2 | no |
| `flow-setup`, M new flows/s | 2 | 0.98 | 1.27 | no |
| Bytes per firewall entry | 96 | 55 | 55 | yes |

The lossless rate is the saturation rate of the slowest second, in which the host shares the primary's core. Table misses, encryption, the kernel and the log then take
166 of the 167 ns that 6M packets/s allow. [The journal](lossless-rate.md) has the profile and the roofline.

**Compared with nftables and conntrackd**, in millions per second of CPU time, alternating in one run. Both sides pay for every core: the peer for forwarding and its two daemons,
and Zinnia for two gateways, a primary and two backups, polling included. Controllers are not counted.

| Traffic | Zen 3: peer | Zinnia | Ratio | Zen 5: peer | Zinnia | Ratio |
|---|---|---|---|---|---|---|
| Packets, stream attachments at 2.7M/s (Zen 3) or 4M/s | 0.37 | 1.33 | **3.5** (3.2 to 4.0) | 0.27 | 1.83 | **6.8** (6.1 to 7.3) |
| The same at 1M/s | 0.37 | 0.25 | 0.66 (0.64 to 0.70) | 0.27 | 0.25 | 0.91 (0.82 to 0.99) |
| New flows, stream attachments at about 1M/s | 0.044 | 0.39 | **8.7** (8.3 to 9.8) | 0.033 | 0.40 | **12** (11.5 to 12.5) |
| Packets, TAP; the peer has veth | 0.37 | 0.125 | 0.35 (0.33 to 0.36) | 0.27 | 0.11 | 0.41 (0.38 to 0.45) |
| Packets, VXLAN on both sides | 0.20 | 0.090 | 0.44 (0.44 to 0.48) | 0.135 | 0.067 | 0.50 (0.47 to 0.50) |

The target of 4x is met for new flows, and for packets on Zen 5 but not on Zen 3. It needs a stream attachment and a high rate. Below 2M packets/s, four of the five
switches poll, for a median delay of 0.16 ms. Above it they [save CPU time](cpu-per-packet.md), and the median is 0.8 to 1.2 ms.

- Packets have 64 bytes and cross a firewall and a NAT in both directions. A new flow is three packets through a firewall; only Zinnia's flows also expire.
  The peer's daemons take half of its time for new flows. Against its forwarding core alone, [measured another way](cpu-per-packet.md#the-result-and-the-peers-measurement), the Zen 3 ratio is 2.9.
- The peer, and Zinnia through TAP and VXLAN, get 100,000 flows from `benchmarks/kernel_path.py`, as fast as replies return and without loss. They pay for all the time in which their
  CPUs are not idle, and the tenant hosts run on other CPUs. The peer has one forwarding core, and releases packets before it has replicated their state.
- The stream rows are 3 s of `throughput`, with a million flows, or of `flow-setup`, and count the processes' CPU time. Their p99 was not always under 5 ms. The peer's figure there is the one with veth.

**Each function.** One primary is offered more than it can forward, for 3 s. Unless stated, packets have 64 bytes and are spread over a million flows.
The figures are M packets/s per primary core, from two runs on Zen 3 and one on Zen 5.

| Case | Zen 3 | Zen 5 |
|---|---|---|
| No function | 7.5 and 8.0 | 9.0 |
| Router | 6.0 and 7.0 | 7.0 |
| Firewall | 5.1 and 5.5 | 8.4 |
| NAT | 4.6 and 5.4 | 6.2 |
| Policer per subscriber, in one direction | 5.3 and 5.4 | 5.5 |
| Firewall and NAT | 3.3 and 4.8; 4.7 to 4.9 in three other runs | 7.1 |
| Firewall, IPv6 with minimal frames | 3.6 and 4.2 | 7.4 |
| Load balancer | 3.8 and 4.4 | 6.7 |
| Meter | 2.8 and 4.2 | 3.8 |
| Firewall, new flows of three packets, none expiring | 3.8 and 4.1 | 3.6 |
| The same with 1,000 rules, of which the last matches | 2.7 and 3.3 | 3.3 |
| NAT, new mappings | 1.1 and 1.5 | 1.1 |
| Firewall, 1,514-byte frames | 0.39 and 0.40, or 4.7 Gbit/s | 0.39 |

**Many thin slices** are the worst case. With 200 slices on one Zen 3 primary, no packet is lost. The one-way p99 is 0.61 ms (0.54 to 1.1) at 250 packets/s per slice.
At 500 the core is full, and the p99 was 1.7 to 12 ms in eight runs. [The journal](thin-slices.md) has the profile.

## Attachments

`benchmarks/attachments.py` joins two Linux hosts in network namespaces through two gateways and a firewall, in runs of 2 s.

| | Zen 3: TAP | VXLAN | Zen 5: TAP | VXLAN |
|---|---|---|---|---|
| One TCP connection (iperf3, CUBIC), Gbit/s | 3.8 (3.2 to 4.1) | 3.2 (3.0 to 3.3) | 5.5 (5.1 to 5.6) | 3.7 (2.6 to 3.8) |
| The same with `--packet-cpu` and `--send-cpu` | 5.6 (5.2 to 5.8) | 3.4 (3.2 to 3.5) | 6.0 (5.8 to 7.1) | 2.6 (2.6 to 2.7) |
| 64-byte frames delivered under overload, Mpps | 0.35 (0.33 to 0.37) | 0.50 (0.47 to 0.55) | 0.31 (0.31 to 0.38) | 0.34 (0.33 to 0.36) |
| Mean ping of another slice during that overload, ms | 1.6 (1.5 to 1.7) | 1.4 (1.3 to 1.7) | 1.6 (1.5 to 1.7) | 1.5 (1.4 to 1.6) |

The target of 5 Gbit/s over TAP is met on Zen 5, and on Zen 3 only with those two options. Small frames are limited by the receiving
host's network stack, which runs on the egress gateway's thread. Spread such tenants over several gateways, or use a stream attachment.

## Planner

All figures are from a 32-core virtual machine that was running other work, with version 0.1.0.

**Planning.** `build/tests/planner_benchmark`, CPU time of one run. A fleet has as many vswitches as
switches, with log-normal loads and three replicas each, placed at random, at 40% of the flow capacity.

| Switches | Sites | Consolidate | Switches used | Lower bound | Rebalance | Drain 1/64 of the switches |
|---|---|---|---|---|---|---|
| 2,048 | 64 | 36 ms | 992 | 981 | 1.5 ms | 0.4 ms |
| 2,048 | 1 | 143 ms | 969 | 960 | 57 ms | 3 ms |
| 20,480 | 640 | 352 ms | 9,876 | 9,770 | 26 ms | 19 ms |
| 20,480 | 64 | 874 ms | 9,656 | 9,592 | 107 ms | 15 ms |
| 20,480 | 1 | 6.7 s | 9,585 | 9,491 | 5.5 s | 409 ms |

Planning runs on the controller's event loop, so other replicas take its decisions meanwhile. On 19
small sites the planner used 76 switches and made 115 copies; CBC's optimum is 76 and 99.

**Cost of a move.** `build/tests/move_cost_benchmark` consolidates simulated switches, 25 per site,
under three real reconcilers. CPU time excludes periodic load reports, sockets and etcd. One run on a
loaded machine; 100 times the fleet costs 2.4 times the CPU per move ([profile](reconciler-transactions.md#cpu-per-move)).

| Switches | Moves | CPU per controller | Transactions | Writes | Bytes written | Forwarding updates per controller |
|---|---|---|---|---|---|---|
| 200 | 168 | 0.9 ms | 2.82 | 8.4 | 1,865 | 7.0 |
| 2,000 | 1,680 | 1.8 ms | 2.85 | 9.1 | 1,976 | 5.2 |
| 20,000 | 16,800 | 2.2 ms | 2.86 | 9.1 | 2,067 | 5.1 |

**On real processes.** `benchmarks/fleet_cost.py` starts sites of 25 switches with one vswitch per switch and no
traffic, and makes 300 moves, 8 at a time. Costs per move exclude what the idle fleet uses in the same time, and include the API requests.
One run, with mutual TLS and a failure timeout of 2 s:

| Switches | Per move: CPU per controller | CPU per etcd member | Store writes | TCP segments to switches, per controller | Idle switches, cores: without slices | with slices |
|---|---|---|---|---|---|---|
| 200 | 8.8 ms | 13 ms | 12.9 | 21.3 | 0.08 | 0.13 |
| 2,000 | 10.2 ms | 15 ms | 12.9 | 21.6 | 0.67 | 1.31 |

After all three controllers were killed and restarted, 200 switches had reconnected in 4 s and 2,000 in 37 s. No
vswitch failed over.

**Other scenarios**, on 12 cores. In one run each,
two moves took the busiest switch of `hotspot.yaml` from 99% to 79% of its CPU. `isolation.yaml` sent 58 million
packets through 200 moves. None had a violation.

## Separate machines

These runs use [`benchmarks/separate_machines.py`](../docs/lab.md#a-scenario-on-separate-machines), with mutual TLS, two backups, the checker on
and a failure timeout of 2 s. Each host is a 4-core, 16 GiB AMD EPYC (Zen 5) virtual machine on shared hardware, whose speed varies. The
network has an MTU of 1,500 and a round trip of 2 to 4 ms. It is a user-space tunnel that takes 0.4 to 0.8 of each host's cores. With all 64
hosts sending at once (`iperf3`), one received 0.4 to 1.8 Gbit/s of UDP, with a median of 0.8, or 0.5 to 1.3 Gbit/s of TCP, with a median of 0.7.

**Nightly consolidation.** The 2,000 switches of `scenarios/nightly.yaml` run on 64 hosts, and five controllers on five more.
Packets open 40.0 million flows, 101,000 packets/s cross them, and every flow is probed at the end. One switch gets its updates
10 s late, and the store's leader is killed halfway through the moves. One run:

| | |
|---|---|
| Packets, including those that open the flows | 115 million |
| Lost packets, lost flows, other violations | 0 |
| Time to open the flows | 69 s |
| Switches in use | 1,860 before and 265 after; the lower bound is 265 |
| The first 300 moves that copy a primary's state | 3.5 s; the target is 60 s |
| 1,876 of the 1,878 planned moves | 19 s; the other two aborted at the late switch |
| The whole operation, with new plans for those two | 41 s; 1,883 moves committed, and 6 aborted at the late switch |
| A move's pause: median, p99 and maximum | 4.0, 14 and 26 ms |
| Time without a recorded commit, at the leader's death | 0.7 s |

In another run, three of the five controllers were killed after 1,216 moves. The consolidation stopped, and the
remaining 100 s of traffic lost no packet and no flow.

**Throughput.** `benchmarks/scale_out_scenario.py` gives each host a gateway, a switch and a tenant with 25,000 flows of 64-byte packets.
The tenant's firewall and NAT run on the next host, so each packet crosses the network twice. A trial sends for 10 s.
None of the 13 trials lost any of their 1.95 billion packets, because an overloaded link queues. A rate therefore counts as
sustained only if the one-way p99 stays under 100 ms; the single-machine limit of 5 ms is below the median delay here, 6 to 10 ms.
The table has the p99 of every trial, in ms.

| Hosts | Sustained packets/s | At 200,000 packets/s per host | At 300,000 | At 390,000 | At 500,000 |
|---|---|---|---|---|---|
| 8 | 3.1M | | | 51 | 856 |
| 16 | 6.2M | | | 25 | 872 |
| 32 | 12.5M | | 19 | 28 | 738 |
| 64 | 25.0M, but one trial at 19.2M missed the limit | 20 | 386 and 27 | 44 and 28 | 1,510 |

The limit is per host, and does not depend on the size of the fleet: 390,000 packets/s take 510 Mbit/s each way at every size. At 500,000 a host
carries 635 Mbit/s, which is near the median host's network capacity. Its cores are also 90% busy then,
mostly with the polling traffic generators (1.5 cores) and the tunnel (0.65); the switch uses 0.3 cores and the gateway 0.5. The cause
of the slow trial at 300,000 is not established.

## CLI and API

`benchmarks/api_latency.py` during the nightly run above, from a controller's host, with 2,000 switches, 400 slices and traffic. Each
figure is the median of five calls in ms, including about 25 ms for a new TLS connection. Moves and operations were listed after the consolidation.

| Command | ms | Request | ms | Reply, kB |
|---|---|---|---|---|
| `status` | 87 | `GET /v1/status` | 54 | 0.5 |
| `get switches` | 232 | `GET /v1/switches` | 148 | 841 |
| `get slices` | 207 | `GET /v1/slices` | 145 | 614 |
| `get moves`, 1,889 rows | 220 | `GET /v1/moves`; with `limit=100` | 129; 32 | 790; 42 |
| `get operations` | 195 | `GET /v1/operations`; with `limit=100` | 124; 47 | 804; 14 |
| `describe slice` | 86 | `GET /v1/slices/NAME`; its `statistics` | 28; 37 | 1.6; 1.3 |
| `describe switch` | 71 | | | |
| `flows`, 100 of 2 million | 91 | `GET /v1/slices/NAME/flows`, 1,000 | 81 | 277 |
| `top`; `events` | 376; 72 | | | |
| `consolidate --dry-run` | 273 | The same as `POST /v1/operations` | 168 | 660 |
| `apply --wait`, all 400 slices, once | 18,100 | `GET /metrics` | 353 | 4,405 |

The dashboard requests the status, the switches, the slices and the two limited lists every 1.5 s. Without `limit`, the lists of moves and
operations grow with the stored history. A replica builds each reply on its event loop, so large replies delay its other work;
[other replicas](../docs/controller.md#replicas) take its decisions meanwhile. After these calls a controller held 460 MB.
[The journal](separate-machines.md) has the failures and the details.

## Faults

Each row is one `zinnia-lab run scenarios/NAME.yaml` with the default 30 ms failure timeout. All four ran at once, beside the test suite, on a
32-core virtual machine. None had a violation. An outage is the longest wait of a packet above its median delay.

| Scenario | Result |
|---|---|
| `pauses` | 200 pauses of 20 ms: none of 10.7 million packets was lost. |
| `split-brain` | 81 faults. All 16 requests to a minority were refused. 197 of 6.8 million packets were lost, all within the fault windows. Outage median 135 ms and maximum 705 ms, with 20 ms of delay to the controllers. |
| `move-storm` | 9,520 moves committed, 480 were cancelled, none aborted or unfinished. None of 2.4 million packets was lost. |
| `drain` | Safe to stop after 120 moves and 1.2 s. |

A primary is replaced if its whole process stalls for longer than the failure timeout, or its packet thread for 0.5 s, which [can cost packets](../docs/guarantees.md).
[The journal](fault-injection.md) describes the runs that failed.
