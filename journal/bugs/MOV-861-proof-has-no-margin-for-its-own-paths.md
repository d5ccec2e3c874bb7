# MOV-861: a drain passed its capacity proof, and then overflowed the ingress queue (partly fixed)

**Found by** a model developer, from a lead without details: a drain had lost packets behind a user-space proxy. Whether that run had this cause is unknown.

**Symptom.** One slice was drained to a site behind a proxy of 20 Mbit/s with a queue of 50 ms. Its gateways and backups stayed. One run each unless noted, on real processes:

| The frames' share of the link | Before | After |
|---|---|---|
| 75% | not run | No loss |
| 80% | No loss | not run |
| 83% | not run | Refused |
| 86% | 551 lost | Refused in 7 of 8 runs; 520 lost in one |
| 92% | 2,752 lost | Refused |
| 95% | 6,092 lost | not run |
| 97% | Refused | not run |

**Cause.** The proxy was right. The proof compared the link's rate with the stream bytes of the move's paths, which omit headers, acknowledgements and retransmissions. [MOV-62](MOV-62-other-paths-share-a-narrow-link.md) had added a margin only for the other slices.

**Fix.** The total between two sites has a margin of at least 20%. A first version added 20% of the move's traffic to the other slices' margin, which raised totals that had enough.
A second always asked for the margin. That lengthened proofs that passed anyway, and `TheSecondMoveAbortsIfBothExceedIt` failed with a delay of 507 ms instead of 493.
A proven verdict now has its rate, and the source asks again with the margin only if that is too low. That rate must not exceed the trains': with the round's rate alone, the case of 86% committed again. A switch of release 0.3.0 reports no rate, and so proves no margin.

**Cost.** A move that would use over 83% of such a link is refused, even if its log would shrink under load. `--allow-unverified` omits that total. A path within a site has no margin.

**What remains.** The one commit at 86% was a later attempt of its drain, at a load average of 130. By inference, a stall of the proxy compressed a train, and a drain's repetitions give such noise many chances.

**Test.** `CapacityMargin.AMoveThatWouldNearlyFillALinkBetweenSitesAborts`. Without the fix that move commits, and the delay grows to 2.4 s in 18 s.

**Expected failure.** `StalledReceiverTest.KnownBugProvesANarrowLinkIfTheStallPrecedesTheKernel` models such a stall. The kernel's timestamps of [MOV-832](MOV-832-overloaded-machine-passes-a-proof.md) cannot see it.
