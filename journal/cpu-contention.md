# Switches that compete for CPUs

## Problem

`nightly` runs 2,000 switches on 32 cores, and a move may add 100 ms. A packet of its longest slices needs 60 wake-ups in
sequence, so the mean wait for a CPU must stay below 1 ms. At a quarter of the size on 8 cores it was 3 ms, and 9 ms during the moves.

A profile was flat. A wake-up took 75 us, because the process had left every cache since the last one, and a packet caused
6.7 datagrams. Whenever CPU time became free, the switches spent it on smaller batches.

## Changes

The quarter has 500 switches and a fifth of the flows per tenant. It ran on 8 reserved cores of a Zen 5 machine whose other cores were
busy, so the same work varied by 25%. Its control plane and its 64 concurrent moves are not scaled down, which makes it harder than the
full size. Each row is one run, and includes the rows above it. The changes within a row were measured only together.

| Change | Datagrams/s: steady, during the moves | Worst delay in ms: steady, during the moves |
|---|---|---|
| Before | 170,000, 135,000 | 800, 2,510 |
| Acknowledgements wait 100 ms; the second backup 200 ms; batches up to 2 KiB are logged literally; gateways read every 10 ms | 82,000, 87,000 | 260, 1,360 |
| Every 20 ms; idle probes every 10 s; no nice values; the lab lists the slices less often | 68,000, 92,000 | 60, 470 |
| The switches detect contention themselves; one timer checks all TLS sessions, which took the control threads from 0.31 to 0.23 cores | 68,000, 94,000 | 58, 590 |
| A move repeats its path survey every 450 ms instead of 50, and its barrier tolerates 5 ms | 68,000, 77,000 | 106, 660 |
| A consolidation starts gradually. This build also has a time slice of 300 us, and the machine's load average was about 150. | 73,000, 78,000 | 860 until the contention was detected, 510 |

The last row does not show a gain. The worst delay of the rows above it came 1 to 3 s after the request, while the control threads of
192 learners cleared huge pages. That is the probable cause, and the reason for the gradual start.

The full size ran once, on 32 idle cores, before the last two rows:

| | Result | Target |
|---|---|---|
| Lost packets and flows | None of 118.7M and 40.0M | None |
| Switches used | 341, which is the lower bound | Within 5% |
| 1,839 moves | 64.7 s | 60 s |
| `move_max` | 707 ms, with a control of 40 | 100 ms |

After the first 10 s of the moves, the worst delay of a second exceeded 100 ms twice, around the death of the store's leader. The
median delay was 16 ms. 85 switches had left the mode during the slow end of the setup, and most returned only after 10 s or more, so a recent contention now
halves the threshold. The scenario's large tenants also open 4,096 flows per round trip instead of 1,024.

## The signal

| Option | Result |
|---|---|
| Late timers, or the queueing delay of paths | Not built. A dedicated switch shows both during a burst, and would then add 10 ms to every packet. |
| Waiting longer than running | Lightly loaded switches on virtual machines with idle cores waited 65 us per wake-up, as long as they ran. |
| The machine's CPU pressure | Not built. It ignores CPU sets. |
| The thread's wait per time slice, from `schedstat` | Chosen. The mode removes its own cause, so it ends at a quarter of the wait at which it begins. |

The sender's mode decides how long its peer may hold an acknowledgement, so switches need not agree. The price is a failover of up to
0.4 s, and 110 ms to repair the loss of a stream's last datagram. With three quarters of its switches forced into the mode, the simulator passed 30 seeds.

On [separate machines](separate-machines.md#a-load-that-the-network-carries) with 31 switches on 8 cores and a median CPU use of 74%, 12 of about 500
switches entered the mode at least once.

## Wrong guesses

- **Half the datagrams would take half the CPU time.** The first change saved about 10%, because the switches woke more often per datagram.
- **The controllers need a higher priority.** That was true while the switches filled every core. With spare cores, it only made packets wait for moves.
