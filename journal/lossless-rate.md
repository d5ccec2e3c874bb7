# Why the lossless rate is far below saturation

## Problem

`throughput` held 2.5M packets/s for 30 s although it [saturated at 4.3M](packet-path-cost.md), against a target of 6M.

A temporary trace summed, per 100 ms, the primary's packets, phases, log bytes and commit waits, and the generator's lateness.
Unless stated, figures are from a Zen 5 virtual machine: the scenario had 12 of its cores, and the others ran compilers.

## Causes

1. **The core is shared.** At one offered rate and with the same log volume, the functions' time stepped from 80 to 155 ns per packet and
   stayed there for seconds, and the kernel's part doubled with it. A chain of dependent multiplications takes a constant 8.2 ns on
   these CPUs, but a loop of independent additions and loads steps between 9.0 and 14.5 ns. So the host runs something on the core's
   other hardware thread. Usually that is not ours. Once it was: 11 threads that polled raised 9.0 to 12.9 ns, or to 11.8 with 64 `PAUSE`
   instructions per poll. **The lossless rate is the saturation rate of the slowest second**, and a short overload measures an average one.
2. **Waves of deadline extensions.** Flows that were extended together stayed together. The log swung between 0.3 and 3.3 bytes per packet,
   and a primary on a shared core between 4.7M and 4.0M packets/s. The first guess, from the cost of an extension in a microbenchmark, was 2%.
   A sparse extension is dearer than a dense one, since its misses have nothing to overlap with.
3. **Waking backups.** A saturated turn takes 500 us, so the backups slept, and waking both took 7 to 8% of the primary. With `--poll-us 2000` it was 0.7%.
   [Hedging](cpu-per-packet.md) now wakes one per turn.
4. **The first second.** All flows are then due for an extension or a window update, and the primary forwarded 2.6 to 4M packets/s of 4.5M.
   Near saturation that backlog outlasts the warm-up.

Expiry was no cause in `throughput` (under 1 ns per packet), nor were the gateways, the backups or the windows: in intervals with a backlog,
the primary's turns were full, and unless other processes preempted the scenario it waited for commits for under 3% of the time. The generator's threads become the limit at 7 to 9M packets/s.

## The roofline was too low

Every table access misses the TLB, although the tables are on huge pages, probably because the host maps the guest with small ones.
In ns per access, with 128 prefetches and then 128 loads:

| | Prefetches alone | Interleaved with 128 additions each | The additions first | The additions alone |
|---|---|---|---|---|
| 8,192 adjacent lines | 2.4 | 13.0 | 14.0 | 11.9 |
| 8,192 lines, each in its own 4 KiB of a huge page | 5.4 | 22.8 | 17.2 | 12.0 |
| Random lines in 160 MiB | 8.1 | 25.8 | 19.7 | 11.9 |

A prefetch does not retire until its page walk ends, so a miss overlaps with other misses but hardly with work. That explains why
probing ahead [failed](packet-path-cost.md#what-failed). The four misses of a firewall and a NAT add 22 to 36 ns to their instructions.

## Each change

Timings varied by a factor of two, so changes were judged by Callgrind's instruction count. The figures are per packet, for the parser,
the functions and the change set, with 64-byte packets of which 40% are UDP.

| Cumulative change | Firewall and NAT: known flow | Extension | Handshake | New session | `flow-setup` | Meter |
|---|---|---|---|---|---|---|
| Before | 762 | 1,379 | 1,867 | 6,715 | 808 | 437 |
| Loops specialized for plain IPv4 frames and for the side; the rewrite and the probes inlined | 571 | | | | | |
| Cheaper header, window and state checks | 517 | 1,108 | 1,629 | 6,461 | 721 | 368 |
| The allocator keeps its open group; the classifier stops at an unconditional rule; dirty slots keep their group | 520 | 1,109 | 1,608 | 5,666 | 653 | 365 |

- **Specialization repeats no function.** `PacketView::visit_specialized` calls the same code with a view whose offsets are constants. Only the parser has
  a second path, and a test compares each frame with its VLAN-tagged copy.
- **Extensions are staggered by slot**, within the same 1/32 of the timeout and without more writes. The log then stayed between 1.1 and 2.2 bytes per packet, except for
  one wave of 3.7 after 10 s, **so this scenario's peak is no lower**. A flow's first extension still follows its opening by one period. Staggering that too would add writes for short flows.
- **The slow path's prefetch scan** now runs only if one packet in 12 is slow. At 2% it ran in most chunks, and cost an estimated 4,000 instructions to hide one or two misses.
  Neither this nor the staggering could be timed separately on the shared machine.
- **The load balancer** got the specialization and prefetches its partner entries, whose lookup fell from 7.9% of the primary to 4.4%.
- **The record walk** prefetches 4 KiB ahead instead of 1: 3.8% of a saturated primary before, and 2.3 to 2.9% after.
- **The generator** issues its prefetches in groups. Receiving and drawing flows fell from 14% of the server's thread to under 7%, though its parser rose to 5%.

On a Zen 5 core, the median batch of known flows took 48, 60 and 74 ns per packet after these changes and 60, 61 and 61 before; the core's state changed
between the runs. An extension in a dense wave did not get faster: 148 against 143 ns in the best runs.

All of them but the generator's, without other changes, by `benchmarks/functions.py --duration-s 1.5` on an idle Zen 3 machine. Versions alternate, and figures are M packets/s per primary core:

| Case | Before | After |
|---|---|---|
| Firewall and NAT | 4.31, 4.30, 3.94 | 4.23, 4.99, 3.75 |
| New firewall flows | 4.22, 2.64, 4.21 | 4.32, 3.94, 4.42 |
| Load balancer | 4.00, 4.28, 4.23 | 4.83, 4.81, 4.65 |
| New NAT mappings | 1.37, 1.24, 1.27 | 1.44, 1.26, 1.39 |

**Only the load balancer's gain exceeds the spread.** Runs this short are mostly the first second, whose writes gained least.

Single trials of 30 s on Zen 5, with their p99. "After" includes hedging and the gateways' pacing. No trial lost a packet.

| Scenario | Before | After |
|---|---|---|
| `throughput` | 16 ms at 4M | 1.4 ms at 4M, 7.1 ms at 4.5M, 1.3 s at 5M |
| `flow-setup` | 46 ms at 1.1M | 1.2 ms at 1.1M, 15 ms at 1.4M |

Both targets are still missed.

## What failed

- **`-march=x86-64-v3`** saved 14 of 571 instructions, and **`-O3 -flto`** no time above the noise. Profile-guided optimization was not tried, because the build would have to run a cluster.
- **The L2 prefetch hint** saved under 1 ns per miss in the test above.

## What remains

A saturated primary on a shared Zen 5 core, at 4.2M packets/s, before the staggering and the longer prefetch:

| Part | ns per packet |
|---|---|
| Four table misses, measured at their prefetch instructions | 34 |
| The instructions of the firewall, the NAT and the probes | 44 |
| Parser, record walk and outputs | 26 |
| AES-GCM | 27 |
| Waking two backups, before hedging | 16 |
| Kernel, copies, links, log and extensions | 89 |

The misses and the last three rows take 166 of the 167 ns that 6M packets/s allow, so cheaper functions alone cannot reach that rate on a shared core.
In the fastest of three short overloads, the same scenario forwarded 7.0M packets/s.

A new flow is three packets, so 2M flows/s leave the same 167 ns. On a shared core, the packets' input and output and the log took 136 ns, the firewall 92, expiry 27 and
the change set 8, before the last row of the table of changes. In a fast period without expiry, that primary forwarded 7.5M packets/s, or 2.5M flows/s.

A new NAT mapping writes eight tables and about 280 bytes of log. Its profile is still flat, with no entry above 6%, and the primary waited for commits for 22% of the time. The meter's
largest cost is the encryption of 44 bytes of log per packet for each backup, which exact replicated counts require.

Not built:

- **Slots chosen by the hash**, so that a lookup needs one page and not two. It would save about 25 ns, but growth would move entries, and each move is a log record.
- **A cache of whole-chain verdicts.** One miss instead of four, for about 200 bytes per flow, which is twice the limit for a firewall entry. It would also be empty after each move.
- **Updates without their key** in the log, 20 bytes instead of 36. A learner could not apply one before its snapshot has the entry.
