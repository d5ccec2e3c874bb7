# MOV-9: repairs had no priority on a saturated link

**Found by** the simulator, and shown on real processes by a model tester of the clients' record.

**Symptom.** While other slices saturated 20 Mbit/s, a vswitch with 5,000 flows had no backup for 7 to 10 s.

**Cause.** Every copy used the path's background window, which yields to any queueing delay.

**Fix.** A copy uses the packets' window if its set is fenced, gains a backup, or has a member that the copy's source cannot reach when the copy starts.

**Cost.** Such a copy competes with tenants' packets, and can add the packets' usual queue of about 8 ms to a narrow link. Not measured.

**Test.** `RepairProgress.CopyDoesNotYieldToTheTrafficOfOtherSlices` fails without the fix.

This fix caused MOV-21, whose fix limits it to the first 2 MiB.
