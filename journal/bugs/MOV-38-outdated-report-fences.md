# MOV-38: a backup's outdated report fenced a working set of two (fixed)

**Found by** the simulator, in `--routers --site-diversity` seed 21 of a build with the fix of MOV-37.

**How it showed.** A backup reports a brief cut from its primary, and its later reports are delayed. A controller fences the set, although it commits again.
If the primary's connection is delayed too, it does not learn that it is the survivor, and traffic stops: for 2.9 s in the test.

**Cause.** One member's report of isolation counted as the loss of the majority, whatever the primary reported.

**Fix.** That report does not count while a responsive primary commits and reaches the member. Both ends detect a broken path, so the primary's report follows if the cut is real.

**Cost.** If the cut is real and only the primary's reports are delayed, the fence can wait for the silence timeout of 3.5 s.

**Test.** `OutdatedReport.OfTheBackupDoesNotFenceAWorkingSetOfTwo` fails without the fix.
