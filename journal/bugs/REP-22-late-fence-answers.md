# REP-22: late answers kept an isolated primary as the survivor

**Found by** a model tester of the recovery fixes, beside REP-21.

**How it showed.** The primary reached no host, and its backups, 320 ms from the controllers, did not reach each other. It was named again every 6 s, and nothing passed until the cut healed.

**Cause.** The controller waited 300 ms for the backups' answers, also when the fence was meant to replace that primary.

**Fix.** After the primary's copies have failed, it waits up to 3.5 s for members that are responsive.

**Cost.** That wait, if such a member does not answer.

**Test.** `Survivor.LateAnswersStillReplaceAnIsolatedPrimary` fails without the fix. The tester's script held in one run.
