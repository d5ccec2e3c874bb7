# What an outage consists of

All runs are on idle 32-core Zen 3 virtual machines, one run per row. None lost a packet.

With one busy firewall (`failover`), elections inside the replica set took the median outage from 45 ms to 15.5 ms in their first run, of which
the failure timeout is 10. It needed no tuning. `peak-crash`, where a machine has 40 or more primaries, did:

| Commit | Change | Median outage, ms | Longest | Protected again, s |
|---|---|---|---|---|
| c38ecae | | 1,481 | 2,802 | 7.5 |
| 53ca5b3, 3 crashes | Slices are served in rounds, and input from a vswitch on the same machine is no longer logged literally | 55 | 128 | 5.0 |
| Near d84de64 | Unused tables and idle senders are skipped; 16-bit edits; two background tasks per poll | 50 | 54 | 22.8 |
| Near 3f85283 | Every path's task runs in each poll | 37 | 44 | 3.3 |
| The same | Rejected: a copy window of at least 64 KiB between busy switches of a site | 37 | 45 | 1.7 |
| f3354ce | Fixes of recovery and of copies on noisy paths | 35 | 73 | 2.7 |

Changes in one row were not measured separately. The cause of the 73 ms is not established.

**The slow repair.** The limit on background tasks was meant for copies, but each path's task had the same priority, and every datagram wakes it. Probes,
acknowledgements and the copies' send windows waited in one queue with dozens of copies. Paths now have a priority of their own.

**The larger copy window** halved the repair. In `peak-drain` it shortened a drain from 1.8 to 1.3 s, but raised the worst delay from 14 to 79 ms.

**Wrong guesses.** 300 elections in six crashes looked like wrong suspicions, but a trace counted 28 to 71 new terms within 30 ms of each crash. Measured stalls were expected
to raise the failure timeout under load, but it was 10 to 12 ms at every suspicion.

| Step, in the traced run near 3f85283 | Median of each crash, ms | Slowest |
|---|---|---|
| A peer finds the machine unreachable | 11 to 17 | 26, apart from one at 1.6 s |
| A new term starts | 14 to 21 | 29 |
| The successor has rebuilt its outputs | 19 to 24 | 34 |

The trace's clock was aligned by taking the first suspicion as 10 ms. The rest of an outage was not traced.

## Run-queue waits, and distant controllers

A later trace of `peak-crash` found no slow step in the protocol. Each of the hops from the suspicion to the egress waits for a batch, and batches last 2 to 5 ms while the
backlog drains. The longest outage of that run included a wait of 6.5 ms in the kernel's run queue. [Shorter time slices](preemption-during-moves.md) and
[coalesced reports](handoff-pause.md) followed. Longest outages in ms, one run per cell, with one crash in the last two columns:

| Load | f674e84 | 26c473b | Controllers 30 ms away | Absent |
|---|---|---|---|---|
| `peak-crash` | 40.7 | 36.7 | 30.9 | 26.8 |
| `crash-300-primaries` | 34.9 | 29.9 | 27.7 | 33.7, at f674e84 |
| `failover` | | | 15.5 | 15.5 |
