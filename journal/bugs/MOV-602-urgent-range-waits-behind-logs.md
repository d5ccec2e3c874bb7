# MOV-602: after a move across a saturated link, one direction waited for seconds behind logs

**Found by** `SaturatedWan.MovesOfAttachmentsStallNoDirectionOfASlice` (`zinnia-simulator --standbys --seed 88`), once the fixes of GW-519 and FN-600 had changed its
timing. No packet of one direction arrived for over 2 s, with no fault of a switch or path. Without either fix the seed passed, by chance.

**Cause.** A vswitch had moved across a link of 20 Mbit/s, and its new primary had a hole in its outputs to a gateway. It fetched the input for that hole from its
neighbor, as one of the packet streams that wait behind the logs of that path. The fetch got under 100 kB/s, and no later packet could be delivered before it.

**Fix.** A range that a receiver waits for has the priority of a log. To tell that from another change of timing, the priority was switched on within the failing run, at
five times from 1 s before the stall to 0.9 s into it. Each run then passed.

**A wrong guess.** MOV-341's copies of acknowledgements were suspected first. Without them the run was identical.

**Cost.** While such a hole is fetched, other logs on that path share their priority with it.

**Another test that the timing changed.** `CapacityProof.AbortsAMoveWhoseLogExceedsThePathToABackup` expected that the aborted move states no rate, and had earlier expected
that it states one. The move now reports 4.0 Mbit/s, which is the link's rate. Both answers are true, so the test accepts no rate or exactly that one. Its workload and its check
for losses are unchanged.

A model tester read that change, and found it right but weaker: no other test required the answer without a rate. `NarrowPath.StatesNoRateThatWasNotMeasured` now does.
