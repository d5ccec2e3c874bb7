# baseline-v1

Commit `f12bfd6029c66e040a492c959f720eadd0a42369`, tagged `baseline-v1`, is the first on which
`scenarios/hot-firewall.yaml` ran at full load with no violation. Later versions are measured against it.

    zinnia-lab run scenarios/hot-firewall.yaml --report report.json

One run, seed 0, on 12 cores of a 32-core AMD EPYC virtual machine whose other 20 cores were compiling.

| Figure | Value |
|---|---|
| Load | 4,520,000 live flows, 150,000 new flows/s, 1,219,959 packets/s |
| Packets | 171,470,793 sent and delivered; none lost, duplicated, reordered or corrupted |
| Flows | 4,520,000 probed, none lost |
| Moves | 20 committed, no neighbor change, median 1.02 s, 6.66M entries each |
| Worst excess delay of a move | median 5.29 ms, maximum 17.6 ms |
| The same without a move | median 2.41 ms, maximum 9.36 ms |
| Bystanders' worst one-second p99 | 5.11 ms, against 3.67 ms without a move |
| Steady one-way delay | p50 294 us, p99 1.97 ms |
| Memory per firewall entry | 59.2 bytes |

A move copies more entries than there are live flows, because closed and idle flows stay until their
timeout.

## Two failed runs before it

Both were on earlier commits with the same data plane, on all 32 cores at a load average of 75.

1. **Ordinary priority.** Switches went unscheduled for longer than the 30 ms failure timeout. Each
   false failover dropped the late member's copy, the replacement copy added load, and replica sets
   shrank to no backups: 151 repairs, 68M of 219M packets lost, delays up to 40 s. Nothing was duplicated
   or reordered. The lesson is that a late answer must not cost a member its copy.
2. **`SCHED_RR`.** The guess was that real-time priority would hide the other load. It gave stalls of 40
   to 50 ms instead, which matches the share that the kernel reserves for ordinary tasks when a polling
   thread never sleeps: 51 repairs and 4,339 packets lost. The final probe also missed 25,769 flows; the
   likely cause is that the lab first waits 10 s for lost packets, which takes idle UDP flows past their
   30 s timeout. Do not give a polling switch a real-time policy.
