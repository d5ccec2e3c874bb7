# MOV-13: overload causes elections, which add load (fixed for a saturated link)

**Found by** the runs on [separate machines](../separate-machines.md): 8,939 changes of primary and 70 fences on 64 machines.

**Symptom.** In the simulator, three routers on a link of 20 Mbit/s changed their primaries up to 95 times in 10 s. In `--routers --site-diversity` seed 37 on a5a48f8, each term logged up to 16 MB of literals again, and a repair did not end.

**Cause.** Counters showed that nearly all changes were due to degraded paths, not unreachable ones. A primary transferred its role across the link, to be near its neighbors. The other members found it lossy, and elected one of themselves.

**Fix.** A change that soon follows another starts a hold-down of 1 to 64 s, in which only an unreachable path moves the primary. [MOV-24](MOV-24-routers-seed-95-stalls.md) removes most of the loss.
Eight seeds with a queue of 5 ms have 43 changes instead of 352, and 68 without the window limit of MOV-24. A failure timeout that was 400 ms longer under overload gained nothing, and was removed.

**Cost.** After repeated changes, a primary with real loss stays for the hold-down. That stalled a slice for 2 s in seed 228 of a development build. [MOV-29](MOV-29-random-loss-throttles-a-slice.md) ends the hold-down at over 35% of loss without a queue.

**Test.** `SaturatedLink.ChangesFewPrimariesAndDropsFewDatagrams` has 25 and 51 changes without the fixes.

**Not reproduced on real processes.** Ten vswitches behind a proxy of 5 and 2 Mbit/s changed 10 and 13 times in 25 s, and 10 and 14 times with the fixes. They then delivered 7% and 18% fewer packets, in one run each. Saturated CPUs were not tried.
