# MOV-13: overload causes elections, which add load (mostly fixed for links; open for CPUs)

**Found by** the runs on [separate machines](../separate-machines.md): 8,939 changes of primary and 70 fences on 64 machines.

**Symptom.** In the simulator, three routers on a link of 20 Mbit/s changed their primaries up to 95 times in 10 s. In `--routers --site-diversity` seed 37 on a5a48f8, each term logged up to 16 MB of literals again, and a repair did not end.

**Cause.** Counters showed that nearly all changes were due to degraded paths, not unreachable ones. A primary transferred its role across the link, to be near its neighbors. The other members found it lossy, and elected one of themselves.

**Fix.** A member no longer deposes a primary that is only lossy if its own paths to most adjacent gateways are lossy too, because it would transfer the role back. There is no timer.
A primary whose machine is lossy is replaced as before, since the others then reach the neighbors.

Sums of four seeds of 10 s, on 20 Mbit/s with a queue of 5 ms:

| Rule | Changes of primary | Dropped datagrams | Delivered packets |
|---|---|---|---|
| None | 182 | 147,945 | 1,983 |
| No election by a member with lossy paths to most neighbors (chosen) | 9 | 90,589 | 5,952 |
| The same until those paths are measured, which delays real failovers | 11 | 96,978 | 6,167 |
| No transfer to a member with lossy paths to the others | 4 | 109,953 | 3,159 |

**Regression.** That rule first counted neighboring vswitches too. A model tester of links put the three primaries of a ring on one machine that lost 50% of its output.
Each backup saw two lossy neighbors and one good gateway, so none was elected in 30 s, and 48,481 of 99,200 packets were lost. Release 7ed4113 lost none.
Only gateways count now. `LossyUplink.ReplacesEveryPrimaryOfARing` failed in 6 of 6 seeds before, and in none after. Changes of primary in twelve runs of `SaturatedLink`:

| The member keeps a lossy primary | Sum | Maximum |
|---|---|---|
| Never | 749 | 113 |
| If most neighbors are lossy | 51 | 7 |
| If all neighbors are lossy | 133 | 33 |
| If most adjacent gateways are lossy (chosen) | 47 | 7 |

The rule also kept a primary with 70% of loss while its gateway had 30%: one real run lost 12,366 of 25,666 packets. It now applies only if the primary's loss began within 2 s
of an election or a transfer. Six reruns lost none. `LossyUplink.OfAGatewayDoesNotKeepALossierPrimary` fails with `keep_lossy_primary_without_transfer.mutation`. The table predates this condition.

**Cost.** A primary whose own loss begins within those 2 s stays while its gateways are about as lossy; see below. Members also probe the neighbors while their primary is lossy.

**Earlier attempt.** A change that soon followed another started a hold-down of 1 to 64 s, in which only an unreachable path moved the primary. The window limit of [MOV-24](MOV-24-routers-seed-95-stalls.md) removed most of the loss.
Eight seeds with a queue of 5 ms had 43 changes instead of 352, and 68 without the window limit of MOV-24. A failure timeout that was 400 ms longer under overload gained nothing, and was removed.

**Why it was undone.** The hold-down also kept a primary with real loss. [MOV-29](MOV-29-random-loss-throttles-a-slice.md) exempted over 35% of loss without a queue, but jitter looks like a queue.
A model tester of links paused a real primary three times, and then gave it 50% of loss and 8 ms of jitter. It stayed for all 20 s, and 34,093 packets were lost. Release 7ed4113 lost none, nor does the code without the hold-down and the window limit.

A hold-down of at most 1 s passed that script too. Without the window limit it still allowed 16 changes in `SaturatedLink`, and a simulated lossy primary stayed for over 2 s.
Counting only the changes that loss causes was not built: repeated bursts of loss would still keep a bad primary.

**Tests.** `SaturatedLink.ChangesFewPrimaries` allows 12 changes in 10 s, and had 65 and 43 without the fix.
`HeavyLoss.WithJitterMovesThePrimaryAfterPauses` fails with the hold-down.

**Not reproduced on real processes.** Ten vswitches behind a proxy of 5 and 2 Mbit/s changed 10 and 13 times in 25 s, and 10 and 14 times with the fixes. They then delivered 7% and 18% fewer packets, in one run each.

## A lossier primary just after an election

With 30% of loss at the gateways, a primary that began to lose 70% one second into its term stayed for all 10 s, in 8 of 8 seeds. The rule knew only whether a path was lossy.
A member now compares the mean loss ratios. In the last column, two sites lose 35, 45 or 60% in one direction for 15 s, so an election gains nothing. Each case had eight simulated seeds.

| A lossy gateway does not count if | The primary stays | Highest term with loss between sites |
|---|---|---|
| Never | 10 s | 9 |
| The primary loses over 35% without a queue | 0.2 s | 648 |
| The same, and the gateway does not | 0.2 s | 185 |
| The same, and the gateway loses 25 percentage points less (chosen) | 0.4 s | 9 |

Twelve runs of `SaturatedLink` were unchanged. It was not run on real processes. `LossAfterAnElection.ReplacesAMuchLossierPrimary` fails without the comparison, and
`LossyUplink.OfThePrimarysSiteChangesFewPrimaries` with the second rule.

**Open.** A smaller difference still keeps the primary: `LossAfterAnElection.KnownBugKeepsASlightlyLossierPrimary`. From the source, so does loss together with a delay that looks like a queue.

## Saturated CPUs (open)

Three simulated members that stalled in turn, 30 times for 25, 40 or 80 ms, changed their primary four times in each of twelve runs. The failure timeout already grows with measured stalls and CPU contention.
Until a stall ends, its peers observe the same as after a crash, so a timeout that tolerates the first stall of 80 ms misses the 50 ms of a failover. No further fix was built.
`KnownBug.SchedulingStallsCauseElections` is the expected failure, and also checks that no packet is lost.
