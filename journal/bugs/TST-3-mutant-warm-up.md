# TST-3: a mutant's warm-up stops

**Found by** a CI run from a fresh clone on a loaded machine.

**Symptom.** `EarlyReleaseTest` failed for `crash-300-primaries`, and later for `split-brain`: the warm-up stopped with packets missing.

**Cause.** The mutant releases packets before their commit, so it loses packets in an election, and a busy machine causes elections
during the warm-up. The run then ends before any packet was fast enough to prove the early release. A stall of the product was the other
suspect. Warm-ups of `crash-300-primaries` with 7ed4113, at load averages of up to 210 on 32 cores:

| Switch | Pauses of 120 ms of the primary | Stopped warm-ups |
|---|---|---|
| Mutant | No | 0 of 30 |
| Mutant | Yes | 4 of 20 |
| Product | No | 0 of 100 |
| Product | Yes | 0 of 30 |

`update-storm`'s earlier stall is not explained by this.

**Fix.** `EarlyReleaseTest` repeats its set-up if the warm-up stops. The run that reaches the scenario must show the mutation's own counter, as
before. Tests of the product repeat nothing.

Two further runs had a median delay above 70 ms, so no packet arrived faster than the commit's 2 ms. These tests therefore run with those of
[TST-1](TST-1-missing-control-figure.md). That was not enough at a load average near 190, with a median of 23 ms. If the median exceeds
`switch_rtt_ms` and no packet was early, the test is now skipped. A second run with that median as `switch_rtt_ms` passed three of
three times on two busy cores, but a review judged it weaker.

**Cost.** None in the product.

**Test.** The mutation tests themselves.
