# MOV-62: the capacity proof ignores other paths on the same link (open)

**How it showed.** In the simulator, two slices of 15.7 Mbit/s moved in turn to different switches behind 20 Mbit/s. Both moves committed.

**Cause.** A proof measures the bottleneck's rate, and subtracts only the traffic between its own two switches.
MOV-61's sum also omits neighbors that are distant from the source, and those on the source's own switch.

**Why it is open.** A switch cannot tell which of the other traffic a move takes away (MOV-51). The controller could add up the traffic and the pending demands
for each pair of sites, but the switches report no rate for each path. That was not built.

**Test.** `CapacityProof.KnownBugIgnoresAnotherSliceOnTheSharedLink`.
