# Where the 2 ms came from

## Problem

`hot-firewall` showed a worst delay of 2 ms with and without a move, and `move-10k` was worse than `move-10m`.

## Method

A temporary trace timed each phase of the packet loop and of the generator's loop. For a phase over 200 us it logged
the thread's preemptions, sleeps and page faults (`getrusage`), and it summed the phases of every 10 ms.

Old and new versions alternated on an idle 32-core AMD EPYC virtual machine without AVX-512, with four moves per run.
Each number in a list is one run, in milliseconds. Compare within a table only: the tables come from different machines.

## 1. The control thread preempted the packet thread

In `move-10k`, nearly every stall over 1 ms was a preemption. A switch had two CPUs, but this kernel prefers a running virtual
CPU to an idle one, so the control thread woke on the packet thread's. The lab's unpinned threads did the same.

`--packet-cpu` separates the threads, and the lab keeps its own off that CPU.

| | Before | After |
|---|---|---|
| `move-10k`, median move's worst excess | 5.1, 3.3, 2.9 | 0.51, 0.60, 0.42 |
| Preemptions over 300 us in those runs | 14, 14, 10 | 1, 0, 0 |
| `hot-firewall`, median move | 2.3, 3.2, 2.1 | 1.9, 2.1, 2.0 |
| `hot-firewall`, steady p99 | 2.0, 1.5, 1.9 | 2.7, 1.8, 1.8 |

The earlier guess, a target without prefaulted pages, was wrong: page faults cost the new learner one turn of 0.4 to 0.9 ms.

## 2. The primary of `hot-firewall` does not stall: it saturates

What remained were hundreds of phases of 300 to 700 us with no preemption and no fault, all on the primary. They are large
batches. This is its time, per packet at 1.2M IMIX packets/s (3.5 Gbit/s each way):

| Phase | ns per packet |
|---|---|
| `sendmsg` | 275 |
| `recvmmsg`, decryption, copy into the link | 270 |
| Copy out of the link, encryption, log | 135 |
| The firewall | 125 |
| Expiry | 4 |
| Available | 833 |

The thread is never idle, since batches shrink until their system calls fill it. Those cost about 25 us per batch, and a batch takes
110 us, so about 75% of the time is per packet. A batch lasts 25 us / (1 - utilization), and a packet waits for two to four batches.
In the slowest 3% of the time, batches took 300 to 400 us. On a machine where the 10 ms sums were read one by one, all
phases grew together, in steps that lasted from 30 ms to seconds. The virtual CPU itself gets slower, perhaps when the host gives its
core's other hardware thread work; that cannot be seen from inside. A slowdown of a third is enough to saturate the thread.

| Attempt | Steady p99 before | After | Median move before | After | Kept |
|---|---|---|---|---|---|
| Spread the expiry sweep over 0.75 s, and poll in pinned generator threads | 1.9, 1.9, 1.7 | 1.6, 1.0, 1.5 | 2.4, 2.0, 1.5 | 1.7, 2.6, 1.9 | yes |
| `PAUSE` in the packet thread's spin loop | 2.9, 1.5, 1.7 | 6.2, 1.8, 1.5 | 2.3, 1.9, 2.0 | 3.8, 2.1, 1.4 | no |
| That and a send thread | the same | 1.6, 1.2, 0.69 | the same | 2.1, 1.9, 1.7 | the thread, as `--send-cpu` |
| That and a copy thread | the same | 0.51, 0.57, 2.0 | the same | 1.1, 1.3, 1.8 | no; see below |

- **Expiry** took 12% of the thread for 50 ms of each second. It looked like the cause and was a small part of it.
- **A sleeping generator thread** woke up to 5 ms late, 9 to 69 times per run, which counted as the bystanders' delay. The first
  fix also gave it the short send interval. Every packet then took its own datagrams and overloaded the lab's proxies, so the interval stayed.
- **The send thread** takes sends of 8 KiB or more. Smaller ones stay on the packet thread, so the log does not queue behind
  packets, and their fixed cost keeps batches large enough for the send thread. Over the six runs of the last two rows, whose steady
  states are the same code, the median p99 is 0.95 against 1.75 in the six runs without it. It costs a core, so it is off by default.
  `hot-firewall` and `failover` use it.

The final runs had a p99 of 1.5, 1.1 and 2.0, so the 0.95 was optimistic. Both targets of 1 ms are still missed.
The next step would be a receive thread, or a NIC queue without system calls. The first two rows of the profile are two thirds of the time.
[send-coalescing.md](send-coalescing.md) continues from here, and meets both targets without either.

## Copy thread against a scan on the packet thread

[alternatives/copy-thread.patch](alternatives/copy-thread.patch) scans the backup's tables on another thread, under a ticket lock.

| | Scan on the packet thread | Copy thread |
|---|---|---|
| Duration of 12 moves, s | median 0.68 (0.64 to 0.74) | 0.65 (0.59 to 0.89) |
| Median move's worst excess | 2.1, 1.9, 1.7 | 1.1, 1.3, 1.8 |
| Its control | 3.4, 1.3, 0.9 | 1.0, 1.5, 2.7 |

The copy thread's figures are a little lower, but so was the steady p99 of its first two runs, in which it does not run. The source is a backup,
whose delay the other backup hides. The thread would put a lock on every table write, and would have to survive promotion and
reconfiguration, which the prototype does not. The scan stays on the packet thread.

## Failover

One traced failover of 48 ms: 30 for the failure timeout, 10 for two transactions and the 3 ms wait for the suspect's answer, 4 until the new
primary read its promotion, and 4 for its first commit and the skip.

The 4 ms before the promotion were 1,100 page faults. The gateways heard first and sent their windows, which the replica kept in a growing
vector, of 2 MiB at most. It now uses prefaulted pages and holds 5 MiB. The median of four failovers went from 47.5 to 46.2, in one run each. A later run of ten gave 49.1, so the gain is within the noise.
Turns of 96 KiB instead of 256 KiB made it worse on a loaded machine: 55 and 57 against 52 and 49.

## VXLAN

A flood raised another slice's ping to 36 ms (32 to 38). The guess was unfair turns in the packet loop. The delay was the
length of the one socket buffer that all VNIs shared. With 13 sockets, chosen by the remote address, it is 1.6 ms (1.5 to 1.6). The flood's own
delivered rate fell from 0.57 to 0.47 Mpps in that comparison, for a reason that was not examined. Steering by VNI would isolate more tenants, but GRO can merge
datagrams of different VNIs, and one flow could then be reordered between two sockets.
