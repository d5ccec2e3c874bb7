# MOV-513: a split that started during a link drain stopped the slice for 3 s (fixed)

**Found by** a model tester of the clients' record. A slice at 85% of its contract lost about 4,540 packets as `queue_full`.

**Cause.** The update waited for the split with its stops in force, and the split could not advance through the stopped links.

**Fix.** A request that must wait for anything but its drain resumes its ends and returns to step 1. It then uses a new drain ID, because the earlier reports prove nothing once input has resumed.
A request whose transaction may still commit cannot resume, but no longer renews its stops, so they are fenced as in [MOV-514](MOV-514-lost-controller-holds-link-drain.md).

**Cost.** None measured. The script's longest stall is now below 1 s, and it lost none of 178,170 packets.

**Test.** `LinkUpdateTest.ResumesItsInputWhenASplitStarts` fails without the fix.
