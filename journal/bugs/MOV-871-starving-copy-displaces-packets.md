# MOV-871: a copy that tolerated a varying delay displaced packets on a narrow link (fixed up to about 30 ms)

**Found by** measuring the cost of [MOV-350](MOV-350-copy-yields-to-a-varying-delay.md)'s fix, of which it is a regression.

**How it showed.** On a simulated link of 20 Mbit/s whose delay varied, a copy delayed the packets of another path, which needed half of the link, by seconds. An ingress queue would have overflowed.

**Cause.** After 6 s, a slow copy tolerates up to 64 ms of delay, and on a narrow link builds such a queue. Packets yield to 8 ms.

**Fix.** A drift is short-lived, and a queue is not. If the least round trip of 250 ms exceeds the highest such value of the copy's first 3 s by 4 ms, the copy loses that tolerance for 3 s.

The packets' worst delay in ms over 40 s, in one run each:

| Variant | Drift of 20 ms | Stalls of 40 ms | Drift of 40 ms |
|---|---|---|---|
| No copy | 22 | 41 | 41 |
| Without MOV-350's fix | 29 | 41 | 42 |
| Before | 7,364 | 2,246 | 8,727 |
| Comparing with the path's least round trip | 51 | 102 | 42 |
| Comparing with the first 3 s (chosen) | 51 | 102 | 1,391 |

The first variant starves a copy on a fast link with a drift of 40 ms again: it copied 2.4 MB in 40 s, instead of 100 MB in 10 s.

**Cost.** On that narrow link, the copy gets 14 instead of 46 MB in 40 s.
A model tester of this fix found a further cost on real processes (MOV-1042). Without a rate limit, but with stalls of up to 40 ms, a copy of 28 MB took 25 to 40 s instead of 20 to 24 s. By inference, stalls alone sometimes raise the least round trip that far.
That cost is kept. With intervals of 500 ms, which chance exceeds less often, the packets on the narrow link waited up to 2.8 s in other variants of the rule.

**Test.** `SharedPathTest.CopyThatToleratesALargeDriftStillYieldsToPackets` delays packets by 3,512 and 694 ms without the fix.
