# MOV-11: a fenced set stays stopped without controllers (not fixed)

**Found by** a model tester of the clients' record.

**How it shows.** The primary of a set of two pauses, and a controller fences the set. The controllers then lose their quorum and the primary resumes.
Both members run, and no packet passes until the quorum returns. No state is lost.

**Cause.** Only a controller ends a fence.

**Options considered.** None was built.

| Option | Obstacle |
|---|---|
| A fence expires | A member's answer is a promise. The store may already name a survivor whose placement is still in flight, and the vswitch would have two writers. |
| All members agree to resume the old epoch | Each would have to refuse a later naming, and the neighbors, which enforce the fence too, would need proof of that agreement. It is a new protocol between switches. |
| The survivor hands off to a returning member by itself | It needs an epoch, which only the store allocates. A quorum that is lost before the naming is not covered. |
| Copy from the backup before the fence, as a primary does | It shortens the window from one copy to a few store round trips, and does not close it. |

**Test.** `SurvivorKnownBug.FencedSetResumesWithoutControllers` expects the failure.
