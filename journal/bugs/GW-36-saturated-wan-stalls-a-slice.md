# GW-36: an attachment's move stalled one direction of a slice behind a saturated WAN

**Found by** the simulator: `zinnia-simulator --standbys --seed 88`.

**Symptom.** After an attachment's move across a 20 Mbit/s WAN, one direction of its slice delivered nothing for 2 s, with no fault of a switch or a path.

**Cause.** The primary treated a handoff like the loss of a gateway, and logged the source's whole backlog literally. A trace showed a record of 300 KB that took 0.9 s
to commit across the WAN, while the other direction's input waited. The first guess, that the slice waited behind the target's fetch, was not confirmed.

**Fix.** The target retains that input, so the log keeps its recipes. It is logged literally only if the target is on the primary's machine, suspects its source, or has given up on fetching it.
Of seeds 1 to 150, one failed before the change and none after it. Any change of timing gives a seed another run, so that alone proves little.

**Cost.** A target of 0.2.0 does not report a source that restarts before it is suspected. The loss of the primary as well would then skip that backlog.

**Tests.** `IngressBacklogTest.IsNotCopiedIntoTheLogAndSurvivesThePrimary` sent 600 KB to a backup without the fix. `IsCopiedIntoTheLogIfTheTargetCannotFetchIt`
guards the protection, and `SaturatedWan.MovesOfAttachmentsStallNoDirectionOfASlice` runs the seed.
