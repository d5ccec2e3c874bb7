# MOV-11: a fenced set stays stopped without controllers (fixed for sets of two)

**Found by** a model tester of the clients' record.

**How it showed.** The primary of a set of two pauses, and a controller fences the set. The controllers then lose their quorum and the primary resumes.
Both members run, and no packet passes until the quorum returns. No state is lost.

**Cause.** Only a controller ends a fence.

**Options rejected.**

| Option | Obstacle |
|---|---|
| A fence expires | A member's answer is a promise. The store may already name a survivor whose placement is still in flight, and the vswitch would have two writers. |
| All members agree to resume the old epoch | Each would have to refuse a later naming, and the neighbors, which enforce the fence too, would need proof of that agreement. It is a new protocol between switches. |
| Copy from the backup before the fence, as a primary does | It shortens the window from one copy to a few store round trips, and does not close it. |

**Fix.** It has two parts, each of which had been dismissed as incomplete.

1. Every commit of a set of two is on both members, so the choice of a survivor needs no answer. One transaction raises the fence and names the survivor.
2. That transaction reserves an epoch for the same two members (`Placement.resumption_set`). The survivor decides its handoff alone, so it takes whichever is ready first:
   the repair's set or this one. A later fence covers the reserved set, because its members are those of the superseded set.

With part 2 alone, the simulator still stopped in 7 of 240 runs, which cut the controllers off at each millisecond of the recovery. With both it stopped in none.

**What remains.** A set of three is fenced only after two faults, and its survivor depends on the neighbors' answers, so part 1 does not apply. The same holds
for a set of two with an armed move. Controllers that lose their quorum between the fence and the arming of the repair leave it stopped until they return:
a window of 8 ms in the simulator. Part 2 cannot close it, as the figure above shows, and a fence that members may end by themselves is the model's fault `WITHDRAW_AFTER_SURVIVOR`, which gives two writers.
By inference, a set of two also stays stopped if its placement reached only a neighbor or the other member.

**Cost.** One more epoch per recovery. The survivor keeps contacting the missing member. A survivor on a 0.2.0 switch ignores the reserved epoch.

**Tests.** `Survivor.FencedSetResumesWithoutControllers` and `Survivor.SetOfTwoResumesWheneverTheControllersAreLost` fail without the fix.
`SurvivorKnownBug.SetOfThreeResumesWheneverTheControllersAreLost` expects the remainder. The tester's script held in five of five runs.
