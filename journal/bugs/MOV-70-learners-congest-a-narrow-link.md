# MOV-70, MOV-734: an aborting move delayed the other slices of a narrow link (fixed)

**Found by** the test of [MOV-62](MOV-62-other-paths-share-a-narrow-link.md). A model tester of the core then lost over 1,000 packets of another tenant on real processes, as `queue_delay` (MOV-734).

**Cause.** For the 2 s until the abort, the source sent its log to three learners across the link. The padding of the repeated proofs added less.

**Fix.** Learners behind a path of 1 ms or more get no log until the move's paths are proven, nor while one is narrow. A path on which no train has been fast enough repeats its proof with at most 1/32 of the required rate.

The other slice's worst delay in ms, over eight simulated seeds on 20 Mbit/s:

| Variant | Round trip 4 ms, queue 50 ms | Round trip 20 ms, queue 20 ms |
|---|---|---|
| No second move | 14 | 35 to 42 |
| Before | 348 to 1,054 | 949 to 1,954 |
| Only less padding | 422 to 892 | Not run |
| Both | 55 to 59 | 377 to 482 |

The finder's script lost nothing with the held log alone, with a longest delay of 291 ms, and with both, with 76 ms, in one run each. Holding the log only after the verdict left 600 ms in the test.
Slowing the padding after any narrow verdict failed `ProvesAWidePathDespiteLossAndJitter`, because such a verdict can be noise.

**Cost.** A planned move between sites starts its copy after its proof instead of beside it: 60 ms later at a round trip of 20 ms. A link that is 80% full still delays packets by about 0.4 s.

**Seen beside it.** In two of eight seeds, before and after, the second move committed if it was requested 1.8 s after all traffic had begun, and in none 3 s later. [MOV-870](MOV-870-moved-slice-has-outdated-rates.md) has the cause and the fix.

**Test.** `SlicesOnASharedLink.TheSecondMoveAbortsIfBothExceedIt`, the former expected failure.

## Padding beside a path that is known to be narrow

That test failed in CI with 507 ms, after [MOV-861](MOV-861-proof-has-no-margin-for-its-own-paths.md) had shifted its timing. All paths of the second move kept sending padding, although one narrow path already ruled the move out.
A move now stops the proofs of the paths after the first narrow one, which is the one that it reports. In nine seeds, the first slice's worst delay fell from 388 to 588 ms to 288 to 385 ms.

Stopping all other proofs gave 331 to 394 ms, but the error then named whichever path had failed first.

**Cost.** After a wrong verdict, the stopped proofs start again.

**Test.** `SlicesOnASharedLinkWithANarrowPath.TheAbortingMoveDelaysPacketsByUnderHalfASecond` has the two seeds that exceeded 500 ms.
