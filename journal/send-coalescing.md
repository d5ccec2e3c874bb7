# Taking the primary of `hot-firewall` out of saturation

## Problem

The median move's worst excess delay and the steady p99 were both 1.5 ms against targets of 1 ms.
[The earlier profile](packet-thread-stalls.md) blamed per-byte work and proposed a receive thread.

"Zen 3" is an idle 32-core virtual machine without AVX-512. "Zen 5" has AVX-512 and shared its host with compilers. A temporary trace
timed each phase of the packet loops and of the generator, and classified every phase over 200 us as a preemption, a sleep, stolen time,
a page fault or work.

## Where the tail arises

On Zen 3, in three runs of 23 s, the primary had 370 to 1,500 phases over 200 us that were plain work. It had under 10 preemptions, none
over 0.3 ms. The gateways had 5 to 20 long phases and the generator's two busy threads 36 to 89. The tail is the primary's: its batches grow when the
virtual CPU slows down, and a packet waits for about three of them. Zen 5 does not saturate. One run there without bystanders had
a p99 of 0.28 ms, a median move of 0.99 and a control of 0.76.

The primary's packet thread on Zen 3, from 15,000 samples:

| Part | Share |
|---|---|
| Encryption | 10% |
| Decryption | 8% |
| Copies in user space, including the one to the send thread | 7% |
| The kernel's copy and its bounds check on receive | 6% |
| The rest of `recvmmsg`, estimated from the listed symbols | 14% |
| Firewall, tables and parser | about 20% |

The last row but one was the surprise. It is a cost per send of the *gateways*. Each of them sent whenever it had a packet, 46,000 times a second
with about 5 KB each. So it does not shrink when the primary's batches grow, as the primary's own system calls do.
Meanwhile the send thread was idle 85% of the time.

## Changes

1. **Gateways coalesce.** New packets wait until they are a fraction of the link's retained bytes, 32 KiB, or 100 us after the last
   send. The retained bytes are the rate times the commit's round trip, so this gives a fixed number of sends per round trip without
   measuring it. The slower the primary, the fewer sends it receives, which is the feedback that was missing. A fixed interval would
   also delay packets while the primary is fast, and could not know that it is slow.
2. **The send thread encrypts.** The outbox seals frames when it sends them, and offers them to the host before that. The copy holds
   references to its keys, so a slice may change keys or go away meanwhile.
3. **Small sends go to the send thread too, while fewer than two are queued.** After the first two changes most sends were under the threshold
   of 8 KiB, and cost the packet thread 7 us each. With a longer queue they stay on the packet thread, which slows it to what both can carry.
4. **A pinned packet thread faults in its heap at start-up.** A learner of 5 million flows took about 600 page faults for its slot groups.
   This has no figure of its own, and is in every column below.

One build with a switch for each change, on Zen 3. The variants alternate, with three moves per run. All have the hedged log and the same
firewall. Delays are in milliseconds.

| | None of 1 to 3 | 1 and 2, four sends per round trip | 1 to 3, three sends per round trip (kept) |
|---|---|---|---|
| Median move's worst excess | 2.24, 1.37, 1.60 | 0.79, 0.72, 0.91 | 0.70, 0.63, 0.90 |
| Its control | 1.31, 3.07, 0.90 | 0.61, 0.57, 0.68 | 0.35, 0.60, 1.23 |
| Worst move | 3.03, 1.88, 1.83 | 1.10, 0.84, 1.17 | 1.12, 0.81, 1.09 |
| Steady p99 | 1.61, 2.03, 0.95 | 0.46, 0.44, 0.48 | 0.29, 0.37, 0.40 |
| Steady median | 0.20, 0.21, 0.26 | 0.18, 0.18, 0.18 | 0.12, 0.16, 0.16 |
| Bystanders' p99 above its control | 0.69, -1.31, 0.84 | 0.40, 0.37, 0.28 | 0.30, 0.28, 0.22 |
| Primaries' phases of work over 200 us | 381, 406, 135 | 101, 38, 36 | 8, 13, 45 |
| A gateway's sends per second | 54,000, 51,000, 50,000 | 19,000, 17,000, 21,000 | 36,000, 25,000, 29,000 |

Changes 1 and 2 were not measured apart. In the middle column's busiest second, only 2,000 to 5,000 of the primary's 40,000 to 49,000 sends reached the send
thread, so the second matters only in slow periods and the first is probably most of the gain. The last column's gain in the median move is within the spread.

One run of ten moves on 12 reserved cores of Zen 5, without bystanders or the trace, had a median move of 0.62, a control of 0.41 and a p99 of 0.20.

## What a move adds

In the middle column, whose controls are steady, a move adds 0.15 to 0.23 ms to the control's worst delay. The rest is there without a move.
The margin to 1 ms is 0.1 to 0.4 ms, and one noisy host can still use it up: a control reached 1.23 ms.

## Not built

- **A receive thread.** After coalescing it would remove about 14% of the packet thread: the kernel's share and decryption, less
  reading the bytes from another core's cache. It needs receive keys on two threads. A stall of that thread would also look like a silent
  peer, because the packet loop relies on having read everything that arrived before its clock reading.
- **Handing the outbox's page to the send thread** instead of copying it. The copy is 0.3 to 5% of the packet thread, and the cache lines would change cores anyway.

## Failures

- **A lost wake-up.** Change 3 first woke the thread only for large sends, so a small one that was queued as the thread fell asleep waited for
  the next send to that peer. Review found it. A test that sweeps the end of the spin hung in three of three runs without the fix.
- **Two runs of ten moves on Zen 5 at a load average of 26 to 67 lost packets.** Other programs shared the pinned cores, and even the control
  windows had delays of 66 and 116 ms. In the first, a backlog of 1.5 s exceeded the ingress burst: 61,886 packets were dropped as `rate_limit`, and 253
  more by the firewall. In the second, a bystander's firewall dropped one packet as `no_state`. Opening the flows took 30 s instead of 8, which is that
  firewall's UDP and ICMP timeout, so its entry had probably expired. The drop counters matched the losses in both. Neither run was compared with the earlier code,
  and a send thread without a core of its own now delays small sends too.
