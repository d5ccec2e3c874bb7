# One turn per slice and round

## Problem

[tunnel-sessions.md](tunnel-sessions.md) showed that a visit to a slice costs about 3 us and a packet about 0.8 us, so 200 slices at
800,000 packets/s need six packets per visit. A saturated switch was expected to reach such batches by itself. It did not: on an idle
32-core machine `thin-slices` had a p99 of 10 to 16 s, as bad as 0.1.0's 13 to 21 s, and one run of three timed out.

## Causes

1. **A slice that counted as cached took every packet at once.** Its messages bypassed the waiting queue for four polls after each turn,
   so that log acknowledgements would not wait. New packets used the same bypass, and each made a record and renewed the acknowledgements.
2. **The second backup doubled the visits.** It was deferred by 1 ms, which is shorter than a thin slice's interval between records.
   Each record then cost a timer, a send and a late acknowledgement, all on a cold slice.
3. **The backlog moved into the primary.** Each of 400 links could leave a window of 2 MiB unread there. The control thread spent a third
   of a core on new pages, and every byte was cold when it was read.

## Changes

`node_benchmark`, 200 slices, in us per packet: the least of seven replays, in three alternating runs on a Zen 5 machine with a load
average near 100.

| Change | 100,000 packets/s, 40 us per poll | 800,000 packets/s, 300 us per poll |
|---|---|---|
| Before | 5.2, 3.7, 4.0 | 2.01, 1.65, 1.69 |
| Link messages always wait for the slice's turn while any slice waits, and log messages never do; the second backup is deferred by 8 ms; one flush per poll | 3.4, 3.3, 4.9 | 0.73, 0.65, 0.99 |
| Per-batch loops and the prefetch pass over tables that never had an entry; no separate release task; an idle sender returns early | 3.1, 3.3, 4.4 | 0.64, 1.01, 0.62 |

The changes within a row were measured only together, and the last row's gain is within the noise. The replay has no backlog, so it
does not show the effect of limiting a receiver's backlog to 256 KiB plus one round trip. docs/performance.md has the figure on real processes.

## What remains

A packet that travels alone took 21,900 instructions before the last row, and no function had more than 7% of them. In `peak-drain`
at half its rate, a host spent 58% of its time in such visits and 30% in the kernel. A gateway spent 73% in the kernel, 31% of it in
reading one socket buffer for each write of the generator. Neither shrinks by tuning:

- A visit passes through seven objects with about 6 KiB of state, plus the functions'. One flat structure for the steady state of a link and
  a log, with everything else out of line, is the next redesign. It was not built.
- A byte is copied four times in user space: into the waiting buffer, the input queue, the output queue and the datagram. Handing pages from
  the input queue to the output queue would remove one copy and one cold destination. It was not built.

[slice-visits.md](slice-visits.md) continues from here.

## Copies

Each copy was a background task with a step of up to 56 KiB in every poll, so twenty copies made a poll 2 ms longer. A poll now runs two
background tasks. One drain of `peak-drain` on the loaded machine could not show a gain: 137 ms of excess delay before and 188 ms after, with controls of 91
and 116 ms, and 1.6 and 1.7 s until safe to stop. The limit stays because it bounds a poll.
