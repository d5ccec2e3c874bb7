# MOV-27: two rings that one link joins dropped packets without a fault

**Found by** a model tester of the clients' record.

**Symptom.** Two rings of three routers, with backups 100 ms away, lost 70,214 to 85,331 of 351,000 packets at 75% of the contracted rate.

**Cause.** The fix of MOV-23 interrupted every simple cycle. Pins wait along directions of links, so they also form a cycle that uses a link both ways: ring, bridge, other ring, bridge.
Where each ring was marked at its junction, that walk passed between no two marked ports.

**Fix.** The controller removes the vswitches that no closed walk passes, marks all remaining links of one vswitch on a ring, removes that one too, and repeats.
Every closed walk is thereby interrupted at the first of its vswitches to be removed. The vswitch with the fewest links goes first, which here keeps the bridge's traffic out of the logs.

The controller also corrects the marks of stored slices, so a ring of 7ed4113 no longer has MOV-3 until its next change. That raises the configuration's version and not the slice's generation.
It waits until every primary reports the stored version, because after a restore it could otherwise replace a later configuration. A store that is restored from before the correction adopts the running version.

**Cost.** After an upgrade, a stored ring gets one configuration change, and the literals that MOV-23 describes.

**Tests.** Without the fix, `Router.JoinedRingsWithDistantBackupsDropNothing` delivers 2,216 of one flow's 2,668 packets, and `CyclePortsTest` finds the cycle. `RestoredRingTest` covers restores.

On real processes, at load averages of 40 to 130 on 32 cores, the case still lost 2 to 50,469 packets in five runs. Its control lost 27,074 in one run, and 0 and 2,463 before the fix, so the overloaded host is the inferred cause. On an idle host the case lost nothing in five runs, but its control did: [MOV-34](MOV-34-joined-rings-still-drop.md).
