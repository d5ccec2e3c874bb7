# The first profile of the data plane

## Where the delay was

`baseline-v1` showed a worst delay of 2 to 6 ms in every second, with or without a move. Nine polling
threads shared 12 cores with everything else. Giving each switch its own cores took the median move's
worst excess delay from 5.3 ms to 1.5 ms with no change to the code (one run each).

A temporary trace then printed every loop iteration over 300 us and every gap in the egress over 350 us.

- The handoff does not appear in it. In the move that was read line by line, the target had committed in
  the new epoch 280 us after the source's last record.
- A learner took 16,000 page faults on its packet thread. The snapshot waited for prefaulted pages, but
  the log did not, and log records touch slots all over the empty table within milliseconds.
- The primary spent 15% of its time waking its backups. They had stopped polling because any stall over
  100 us counted as preemption, and a bare spin loop on this virtual machine sees 6 to 40 such stalls a
  second, and one of 1 to 1.8 ms about every 4 s.
- Gateways stalled for 0.3 to 1.4 ms inside sends, without a context switch or a page fault in the guest.
  The cause was not found; faults in the hypervisor are the guess.

## Changes

Measured on an otherwise idle 32-core AMD EPYC virtual machine, versions alternating, three runs each.

`hot-firewall` without bystanders, pinned, 5 moves per run, in microseconds:

| Version | One-way p50 | One-way p99 | Median move's worst excess | Control |
|---|---|---|---|---|
| `baseline-v1` | 184, 200, 184 | 655, 1343, 770 | 1197, 1085, 1238 | 800, 1201, 645 |
| Polling through stalls, learner waits for pages, and the changes in the next table | 184, 176, 184 | 573, 475, 516 | 789, 980, 1325 | 647, 639, 642 |
| The same, and committed outputs leave before more input is processed | 172, 151, 159 | 622, 425, 417 | 1797, 1047, 658 | 1967, 579, 707 |

The last change is worth about 25 us at the median. The worst-delay columns follow the control, so they
mostly measure the machine.

Overload: 13M packets/s of 64 bytes offered to one primary; millions delivered in the third second.

| Version | Delivered |
|---|---|
| `baseline-v1` | 0.24, 0.46, 1.91 |
| Before flow control | 0.55, 1.41, 1.66 |
| Unread bytes count against the sender's window | 4.33, 5.10, 4.29 |
| Plus prefetch ahead of the walk over record lengths | 4.80, 4.91, 4.89 |
| Plus prefetch of the next datagram | 4.54, 5.19, 5.28 |
| Plus one copy for a run of forwarded packets | 5.19, 5.39, 5.45 |

Without flow control an overloaded primary read its whole input into new memory, and the page faults
made it slower still. The three small changes each gain about as much as the spread between runs.

## Wrong guesses

- That an overload run measures the primary's ceiling. It delivered 7.0M packets/s while draining a
  backlog at an offered 6M, so at 13M something else limits, probably the gateways filling their
  retention.
- That `perf record` at 8 kHz is harmless. On this virtual machine the delivered rate halved while it ran.
