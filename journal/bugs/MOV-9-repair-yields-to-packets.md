# MOV-9: repairs had no priority on a saturated link (fixed)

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

## Large copies

**Symptom.** A repair that must send megabytes over a saturated link still took over 5 s. In `--routers --site-diversity` seed 251 of a build without these two fixes, a second crash 5.2 s after the first lost state.
With 20,000 flows, a repair took 18 s.

Renewing the priority for half of each second brought back MOV-21: a slice that fitted the link lost 2,055 packets. On a full link, each byte of the copy adds one to other slices' queues,
so any share beyond their room drops packets. The copy's source cannot see those queues, which may be on other switches.

No schedule can bound the repair's time for every table. If conforming traffic fills the link, a copy of S bytes adds S bytes to queues that never drain. Once S exceeds their room,
the copy either waits or drops another slice's packets, and a fault may cost only time.

That argument was once taken for a proof that no fix exists. It assumes that safety has to wait for the copy.

**Fix.** A primary without a usable backup gets a local one at once. One proposal was to do so after 1 s, but traffic is stopped meanwhile, and an ingress queue lasts 0.5 s.
A set of three with one failed member instead drops that member when a copy between sites has taken 1 s. A local third member would allow commits that only one site holds.
Dropping it at once was not built: it would add a handoff to every such repair, and evict members that return within the second.

The copy that then restores site diversity at first had no priority, because its set looks healthy. On real processes, 5,000 flows stayed `degraded` for 9.1 s. It now has the same first 2 MiB.

A wrong guess: the first test crashed one of two remote backups, and passed without the fix. The other backup supplies that copy within its site. Only a learner whose source is in another site starts the timer.

**Cost.** One more handoff, and a local copy or 1 s of a remote one. Meanwhile the loss of the primary's site loses a set that is all local, as it would have lost the lone primary.
Without a spare local machine, traffic still waits for the remote copy.

**Tests.** `RepairProgress.TakesALocalBackupBeforeALargeCopyOverASaturatedLink`, and `SurvivesASecondCrashDuringALargeCopyOverASaturatedLink`, which raises `StateLost` on 558fa266.
