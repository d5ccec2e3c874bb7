# Detecting a failed path

## Problem

A failover should take 20 ms, so detection may take about 10. The former detector had a fixed 30 ms, and every
scenario on a busy machine overrode it, by up to 2 s. It gave a peer that sent but did not hear 300 ms, and did
not notice 80% loss at all.

## Decision

Every datagram has a number and acknowledges the reverse direction, so all evidence is about round trips, and a
probe is an empty datagram that asks for an acknowledgement.

| Question | Options | Choice |
|---|---|---|
| What is silence? | Elapsed time; unanswered probes | The sum of the planned probe intervals. A stall of the observer then counts as one interval. |
| How does the timeout adapt? | Mean and deviation, as in TCP or an accrual detector; a decaying maximum | The maximum. Stalls are rare and long, so thousands of prompt acknowledgements per second would erase them from a mean. |
| Whose stalls? | The path's only; also both processes' | All three. Each switch measures how late its timers run and sends that in every header, so a path learns from the others. |
| How far may one sample raise it? | Fully; by a factor | Twofold. One pause of 2 s would otherwise delay the next real failover by seconds. |
| What is a lossy path? | A moving mean; a cumulative sum over intervals | The sum, with intervals of at least 8 datagrams, 10 ms and 4 RTTs. A dropped GSO batch or an outage is one interval. |

The alternatives were compared by reasoning only.

## Results

In virtual time, from `tests/link/peer_monitor_test.cc`, whose bounds these are:

| Case | Result |
|---|---|
| A busy peer goes silent | Unreachable after 9.5 to 12.5 ms |
| The second and third pause of 100 ms | About 22 and 43 ms; under 13 ms again 12 s later |
| Both ends stall for 0 to 100 ms in each of 300 rounds | At most 4 rounds have a suspicion |
| 80% loss in one direction | Degraded within 100 ms |
| 8% loss in both directions for 120 s | Never degraded |
| An idle path | One round trip per 2 s |

2,000 processes were not run with this detector.

## What failed

- **Probing a new path every 2 ms.** A site drain creates about 170 paths over one link at once. Their probes raised
  the RTT of the lab's proxy to 100 to 400 ms, which caused more probes. Unanswered first contacts and unreachable peers
  now back off from 10 to 50 ms, and MTU probes wait until a path has filled a datagram. On a loaded machine,
  `wan-drain`'s worst excess delay fell from 858 ms to 182 and 75.
- **Intervals of 10 ms on a long path.** A sender's first backlog overflows a narrow link for a few round trips.
  In the simulator the primary then changed repeatedly without a fault, and each successor overflowed the link again.
  It stopped with intervals of 4 RTTs and a faster reduction of the window, which were made together.
- **Numbered MTU probes** would have counted as loss at both ends, so they have no number.
