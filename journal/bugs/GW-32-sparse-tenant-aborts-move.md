# GW-32: a sparse tenant's floating move aborted in a healthy underlay

**Found by** a model tester of the gateway fixes. It was a regression from the fix of GW-24, and never released.

**Symptom.** The tenant sent one frame while the route converged, and then nothing for 3 s. 8 of 8 moves aborted, and 92 of the 400 frames after four
aborts were lost, because the route pointed at the target.

**Cause.** The source took any frame during the target's announcement as a sign that the underlay had not followed, although it has 1 s for that.

**Fix.** Only a frame after that second counts. If the source received an earlier one, both gateways go on announcing for up to 2 s, until the next frame reaches either.

**Cost.** Such a move takes 4 s instead of 2. A tenant that sends nothing in those 2 s counts as silent, for which GW-24 stayed open until its fifth fix.

**Test.** `MovableAttachmentTest.AFloatingMoveCommitsAfterOneFrameDuringRouteConvergence`.
