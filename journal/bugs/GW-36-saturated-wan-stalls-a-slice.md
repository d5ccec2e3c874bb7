# GW-36: a saturated WAN stalls one direction of a slice for 2 s (open)

**Found by** the simulator: `zinnia-simulator --standbys --seed 88`.

**Symptom.** After an attachment's move across a 20 Mbit/s WAN, one direction of its slice delivered nothing for 2 s, with no fault of a switch or a path at that time.

**What is known.** It is no deadlock: the stalled links resume 60 ms before the checker's deadline. During the stall, eight paths delivered about 2.4 MB/s
together, and the WAN's rate is 2.5 MB/s. Most were near the minimum window, and their round trip was 120 ms instead of 43. The move's target was still fetching its
backlog. The inferred cause is that the slice waits behind these transfers. No fix was tried.

7ed4113 passes this seed, but fails the same check on seed 137. Any change of timing gives a seed another run, so this does not show a regression.

**Test.** `KnownBug.ASaturatedWanStallsOneDirectionOfASlice`.
