# Batching VXLAN packets

## Problem

Since the fix of [GW-8](bugs/GW-8-vxlan-backlog-overflows-qdisc.md), egress made one system call per frame. The egress gateway's core was full at 0.95 Gbit/s or 0.13 Mpps.

## The kernel's interfaces

`benchmarks/vxlan_io.py` sends and receives on one core over a veth pair, in batches of 128. A cell has the nanoseconds per frame of sending, which includes the receiver's softirq,
and of receiving. They are medians of three runs on an otherwise idle EPYC virtual machine with Linux 7.3. Single runs of the rings and AF_XDP differed by up to two thirds.

| Sender, receiver | 64 B | 1,464 B | IMIX, 1,000 flows | IMIX, one flow |
|---|---|---|---|---|
| `sendmsg`, `recvmmsg` (before) | 4,965 + 883 | 4,830 + 880 | 5,223 + 928 | 4,774 + 852 |
| Connected `sendmmsg`, `recvmmsg` | 3,523 + 848 | 3,563 + 874 | 3,479 + 840 | 3,520 + 862 |
| Packet ring, `recvmmsg` | 3,007 + 1,097 | 4,859 + 1,274 | 4,249 + 1,365 | 3,229 + 1,107 |
| AF_XDP, `recvmmsg` | 1,944 + 838 | 3,397 + 949 | 2,236 + 860 | 2,084 + 819 |
| **GSO, `recvmmsg` (chosen)** | 745 + 845 | 845 + 926 | 1,639 + 922 | 2,893 + 939 |
| GSO with connected `sendmmsg`, `recvmmsg` | 713 + 840 | 884 + 939 | 1,297 + 862 | 2,052 + 861 |
| GSO, GRO (as if a card segmented) | 341 + 72 | 462 + 224 | 1,097 + 208 | 2,164 + 394 |
| AF_XDP, packet ring | 2,833 + 13 | 4,183 + 15 | 3,304 + 14 | 2,956 + 13 |
| AF_XDP, generic AF_XDP | 1,625 + 8 | 4,129 + 13 | 2,215 + 10 | 1,876 + 9 |

GSO is the cheapest sender except for a single flow of mixed sizes. It needs no privilege, and keeps the firewall, the qdisc and their backpressure, which both rings bypass.

- `VxlanBatch` lets a frame overtake other flows to join frames of its size. That is the difference between the two IMIX columns.
- `GsoMonitor` returns to single sends while a qdisc or a device could split an aggregate. It first relied on notifications alone, but a test showed that the kernel sends none for `gso_max_segs`.
- Connected `sendmmsg` adds nothing for equal sizes, and saves 21 to 29% of sending for IMIX. A first run on a busy machine had shown under 8%, so the gateway does not have it yet.
  A floating address can connect only once it is local.

## Linux hosts

A firewall and a NAT with two backups, one CPU for each gateway, and eight CUBIC connections. Three runs each; the versions alternated.

| | Before (8e885e3a) | With aggregates and ingress queues | Linux router |
|---|---|---|---|
| Hosts send aggregates, Gbit/s | 1.07, 0.94, 1.10 | 3.89, 3.74, 3.62 | 14.7, 15.8, 11.2 |
| Hosts send MTU-sized packets, Gbit/s | 0.94, 0.95, 0.99 | 2.70, 2.52, 2.42 | 3.39, 3.91, 4.17 |
| Median ping beside that, ms | 110, 103, 97 | 42, 48, 45 | 2.3, 2.1, 2.1 |
| 64-byte frames from three senders, best Mpps | 0.13, 0.14, 0.14 | 0.30, 0.30, 0.34 | 0.13, 0.13, 0.13 |
| The same with 0.6 Mpps requested | 0.12, 0.11, 0.13 | 0, 0.16, 0.19 | 0.02, 0.02, 0.02 |
| Ping behind 200 Mbit/s, ms | | 8.2, 6.4, 7.8 | 5.8, 5.8, 5.8 |
| Goodput there, Mbit/s | | 182, 184, 180 | 184, 184, 184 |

The run that delivered nothing in its measured second was not traced. The ingress gateway's core was full and the others idle, which suggests that the softirq starved the packet thread.

These runs include a change with which `FlowQueues` reuses its frames' memory. It is not applied, because bugs that lose packets were open, and is now part of [another patch](alternatives/vxlan-socket-backlog.patch).
With only one spare frame, which is close to the present code, the first row was 3.17, 3.51 and 2.97, so reuse alone gains 18%. The second row did not change measurably (2.75, 2.62, 2.09).

## The roofline

The limit is now the ingress gateway's core, at 4.4 us for each MTU-sized frame. Linux's 3.9 Gbit/s allow 2.9 us. One profile on a busy machine divided that core's time:

| Step | Share |
|---|---|
| The kernel's receive softirq | 35% |
| `recvmmsg` | 27% |
| Tunnel and VXLAN sends | 10% |
| Allocation, before the reuse | 10% |
| Copies, encryption and the rest | 18% |

The first two take about 2.8 us, so with one datagram per read a core ends near 4 Gbit/s even if all else were free. The targets, Linux's TCP rate and four times its packet rate, are missed.
GRO is the ambiguity of [ISO-1](bugs/ISO-1-udp-payload-enters-other-slice.md). Against `recvmmsg`, a receiving packet ring saved nothing in total, and generic AF_XDP 1.1 us for small frames and 0.2 us for large ones.
AF_XDP ingress was built only in the benchmark: it bypasses the firewall and reassembly, and needs a limit per tenant before its shared ring.

With that core full, the queue is probably in the UDP socket, where the ingress queues cannot see it. That would explain the ping of 45 ms, and was [later confirmed](backlog-in-the-vxlan-socket.md). The same slice had 4.2 ms when the hosts sent aggregates, and the limit was inside the fabric.

## Commit db10b369

`benchmarks/vxlan_router.py linux` and `zinnia` alternated three times on an otherwise idle EPYC virtual machine with 32 cores and Linux 6.18.

| | Zinnia | Linux router | Target |
|---|---|---|---|
| Eight TCP connections, Gbit/s | 2.85, 2.58, 2.35 | 4.63, 3.77, 4.88 | Missed |
| Median ping beside them, ms | 10.5, 44.9, 17.0 | 0.56, 2.16, 0.91 | Missed |
| 64-byte frames, best Mpps | 0.312, 0.330, 0.341 | 0.146, 0.158, 0.140 | Missed: 2.3 times Linux's, instead of 4 |
| Ping behind 200 Mbit/s, ms | 6.00, 6.06, 6.03 | 5.85, 5.81, 5.82 | Met |
| Goodput there, Mbit/s | 184.5, 184.4, 184.5 | 184.6, 184.6, 184.6 | Met |

The rate of four lanes was not measured.

## Kernels that repeat identifications

On an idle 32-core Zen 3 virtual machine, `vxlan_router.py` then gave 0.67 Gbit/s and 0.10 Mpps, against 4.66 and 0.143 for Linux. Those are the rates of single sends. The same commit had 3.3 and 0.41 on Linux 7.3.
The inferred cause is the fix of ISO-507, which forbade aggregates on every kernel that reserves one identification for a send.

| Option | Result |
|---|---|
| Advance the kernel's counter for the other datagrams | It takes a send for each. |
| A packet socket with its own identifications | It bypasses routing and the firewall. |
| The don't-fragment flag on all aggregates | Only fragments need identifications, so this is safe. An underlay with a smaller MTU would lose frames until its ICMP error arrives. |
| **The flag, where no router should have to fragment** | That is a remote on the link, or a datagram of at most 552 bytes. An unexpected router drops instead of mixing fragments, and the kernel then refuses the aggregates. |

Full-size frames through a router still leave singly on such a kernel, which includes all lanes. A proof of the path's MTU could permit them.

## Four lanes

`benchmarks/vxlan_lanes.py` has 48 hosts on each side, four shards, and a CPU for each gateway. One run each, on that idle machine and before the change above:

| Lanes on each side | TCP, Gbit/s | Median ping beside it, ms | 64-byte frames, Mpps |
|---|---|---|---|
| 1 | 0.48 | 14.7 | 0.094 |
| 4 | 2.22 | 28.4 | 0.314 |
| Ratio; the target is 3 | 4.6 | | 3.3 |

On a busy machine with Linux 7.3, and so with aggregates, they were 0.74 and 6.4 Gbit/s, and 0.29 and 0.66 Mpps.

## One lane in 0.4.0

One run of `benchmarks/vxlan_router.py zinnia` for each commit, on idle 32-core machines, without a run of Linux beside it. **Both miss the aims of 2.6 Gbit/s and of a ping of 5 ms.**

| Commit | TCP, Gbit/s | Median ping beside it, ms | 64-byte frames, Mpps | Behind 200 Mbit/s: goodput, Mbit/s; ping, ms |
|---|---|---|---|---|
| 47d15c1b | 2.37 | 49 | | |
| f60fb954 | 2.30 | 44.7 | 0.33 | 184.2; 8.41 |

[Commit db10b369](#commit-db10b369) had 2.35 to 2.85 Gbit/s and 10.5 to 44.9 ms, on another machine.
