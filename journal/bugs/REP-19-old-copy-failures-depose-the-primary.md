# REP-19: old copy failures let a cut-off backup depose the healthy primary

**Found by** a model tester of the fixes of recoveries and repairs. The fixes of REP-7 and REP-10 introduced it together.

**How it showed.** With `backups: 1` and `site_diversity`, about 18 repairs failed while the remote site was cut off for 40 s. The local backup then lost its paths to the other hosts, became the survivor and failed 18 copies. Traffic stopped for 31.3 s.

**Cause.** Copies that had failed while the primary had a majority counted against it in a later recovery. And its successor got as many attempts as had ever failed, so the outage grew with the duration of the earlier fault.

**Fix.** Only the failures since the vswitch last had a majority count against the primary. A successor gets at most two attempts more than the number of switches on which copies have failed, which still suffices to try them all.

**Cost.** Two new fields in the vswitch's record. It lists at most 64 switches, so a survivor gets at most 66 attempts in a row.

**Tests.** `ProtectionTest.CopiesThatFailedWithAMajorityDoNotCountAgainstThePrimary` and `AttemptsOfASurvivorDoNotGrowWithTheDurationOfAnOutage` fail without the fix.
