# MOV-870: a second move between sites was proved against the first slice's outdated rates (fixed)

**Found by** the simulated runs of [MOV-70](MOV-70-learners-congest-a-narrow-link.md).

**How it showed.** Two slices each fit a link, and together exceeded it by half. If their traffic had begun 0.6, 0.9 or 1.5 s before the first move, the second one committed in 4, 7 and 2 of eight seeds.

**Cause.** The controller adds up the rates of the primaries' load reports, which arrive once a second. A move ends those of its source, and its target needs 0.5 s to measure a rate.
For up to 2.5 s, the total therefore had the first slice's rate from before its move, although that move's own proof had used a later one.

**Fix.** The source's move report has its rates at the handoff. A controller of 0.3.0 ignores them.

**Limit.** The rates of a slice that has not just moved are still those of its last load report. No proof covers traffic that begins later.

**Cost.** A few bytes for each link in one report of each move.

**Test.** `SlicesOnASharedLinkWithNewTraffic.TheSecondMoveAbortsIfBothExceedIt` fails in 13 of its 24 runs without the fix. It was not run on real processes.
