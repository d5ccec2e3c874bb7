# MOV-9: repairs had no priority on a saturated link (fixed up to 2 MiB; impossible for every size)

**Found by** the simulator, and shown on real processes by a model tester of the clients' record.

**Symptom.** While other slices saturated 20 Mbit/s, a vswitch with 5,000 flows had no backup for 7 to 10 s.

**Cause.** Every copy used the path's background window, which yields to any queueing delay.

**Fix.** A copy uses the packets' window if its set is fenced, gains a backup, or has a member that the copy's source cannot reach when the copy starts.

**Cost.** Such a copy competes with tenants' packets, and can add the packets' usual queue of about 8 ms to a narrow link. Not measured.

**Test.** `RepairProgress.CopyDoesNotYieldToTheTrafficOfOtherSlices` fails without the fix.

This fix caused MOV-21, whose fix limits it to the first 2 MiB.

## Two further causes

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A repair's copy ran at 115 kB/s for about 13 s on an idle link of 2.5 MB/s. | The first 2 MiB left in one window, which the link mostly dropped. The background window then had to repair them. | The priority ends when 2 MiB have arrived. | `RepairProgress.LargeCopyCostsAnotherSliceNoPacket` did not converge. |
| Other slices on the saturated path stalled for 2 s. | A primary appended 1.6 MB for an untested window, in records of 256 KiB that commit only as a whole. | The measured delivery rate limits the uncommitted log and each record's literals. | `Recovery.RepairHandsOffOverASaturatedPath`, now with eight seeds. With only the first limit, 29 of 40 seeds had a violation, and with both none. |

**Cost.** A burst of literals on a new long path needs a few round trips to reach its full rate. Not measured.

**Open.** A repair that must send megabytes over a saturated link still takes over 5 s. In `--routers --site-diversity` seed 251 of a build without these two fixes, a second crash 5.2 s after the first lost state.
`KnownBug.LargeRepairYieldsToTheTrafficOfOtherSlices` shows it with 20,000 flows, whose repair took 18 s.

Renewing the priority for half of each second brought back MOV-21: a slice that fitted the link lost 2,055 packets. On a full link, each byte of the copy adds one to other slices' queues,
so any share beyond their room drops packets. The copy's source cannot see those queues, which may be on other switches.

No schedule can bound the repair's time for every table. If conforming traffic fills the link, a copy of S bytes adds S bytes to queues that never drain. Once S exceeds their room,
the copy either waits or drops another slice's packets, and a fault may cost only time.
