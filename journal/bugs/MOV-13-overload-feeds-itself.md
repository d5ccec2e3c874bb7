# MOV-13: overload causes elections, which add load (open, fix undone)

**Found by** the runs on [separate machines](../separate-machines.md): 8,939 changes of primary and 70 fences on 64 machines.

**Symptom.** In the simulator, three routers on a link of 20 Mbit/s changed their primaries up to 95 times in 10 s. In `--routers --site-diversity` seed 37 on a5a48f8, each term logged up to 16 MB of literals again, and a repair did not end.

**Cause.** Counters showed that nearly all changes were due to degraded paths, not unreachable ones. A primary transferred its role across the link, to be near its neighbors. The other members found it lossy, and elected one of themselves.

**Attempt.** A change that soon followed another started a hold-down of 1 to 64 s, in which only an unreachable path moved the primary. The window limit of [MOV-24](MOV-24-routers-seed-95-stalls.md) removed most of the loss.
Eight seeds with a queue of 5 ms had 43 changes instead of 352, and 68 without the window limit of MOV-24. A failure timeout that was 400 ms longer under overload gained nothing, and was removed.

**Why it was undone.** The hold-down also kept a primary with real loss. [MOV-29](MOV-29-random-loss-throttles-a-slice.md) exempted over 35% of loss without a queue, but jitter looks like a queue.
A model tester of links paused a real primary three times, and then gave it 50% of loss and 8 ms of jitter. It stayed for all 20 s, and 34,093 packets were lost. Release 7ed4113 lost none, nor does the code without the hold-down and the window limit.

A hold-down of at most 1 s passed that script too. Without the window limit it still allowed 16 changes in `SaturatedLink`, and a simulated lossy primary stayed for over 2 s.
Counting only the changes that loss causes was not built: repeated bursts of loss would still keep a bad primary.

**Tests.** `SaturatedLink.KnownBugChangesManyPrimariesAndDropsManyDatagrams` is the expected failure, with 65 and 43 changes in 10 s.
`HeavyLoss.WithJitterMovesThePrimaryAfterPauses` fails with the hold-down.

**Not reproduced on real processes.** Ten vswitches behind a proxy of 5 and 2 Mbit/s changed 10 and 13 times in 25 s, and 10 and 14 times with the fixes. They then delivered 7% and 18% fewer packets, in one run each. Saturated CPUs were not tried.
