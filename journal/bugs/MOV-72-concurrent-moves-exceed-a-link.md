# MOV-72: a drain repeated together the moves that had exceeded a link together (fixed)

**How it showed.** In the simulator, a site with three slices of 9 Mbit/s was drained over a link of 20 Mbit/s. Each slice crosses that link only between its vswitch's move and those of its
attachments. All three moves aborted with "its traffic would be 36.0 Mbit/s", in each of five plans, until the traffic ended.

**Cause.** A move [proves the total](MOV-62-other-paths-share-a-narrow-link.md) of all unfinished moves, and each new plan started the same moves at once.

**Fix.** Once a move of an operation has failed its capacity proof, its later plans have one active move between sites at a time. A plan lists each vswitch's attachments right after it,
so they follow before the next vswitch starts. That drain now ends 4.8 s after its request, without loss.

| Option | Result |
|---|---|
| Always move between sites one at a time | Not built. It slows every evacuation over a wide link. |
| Halve the concurrency with each plan | Not built. From 64 moves it needs six failed plans of 3.3 s, each of which loads the link (MOV-70). |
| A move counts only the unfinished moves with lower IDs | Not built. Those that fit would commit at once, but each of the ten plans would complete only one such batch. |

On real processes, six slices of 10 Mbit/s left a site over 30 Mbit/s in 6.2 s, with six aborted and 18 committed moves, and without loss. A model tester's four evacuations finished too, but its returns found [MOV-340](MOV-340-failed-move-leaves-a-slice-across-a-link.md).

The first version stayed serial. A drain whose slices each exceeded the link then needed 2.2 s per vswitch and plan to fail. The moves are now concurrent again once one has failed twice with no commit in between.
One transient failure of that first serial move therefore also ends the attempt.

These runs also reported paths that carry "about 0.0 Mbit/s", when a congested link had dropped the padding. The error now says that no rate was measured.

**Cost.** The first plan still fails after 2 s. The remaining moves between sites then take the sum of their durations, also if one narrow host caused the abort.
If the final placement exceeds the link, the moves that fit now commit, and the drain still fails. Separate operations do not wait for each other.
A slice with several vswitches may keep the link in use while another slice's vswitch moves; that move can abort and is planned again.

**Test.** `CapacityProof.ASiteDrainFinishesAlthoughItsMovesTogetherExceedTheLink` fails without the fix, and `ASiteDrainWhoseMovesExceedTheLinkAloneFailsInTime` with its first version.
