# REP-21: a survivor was fenced every 0.3 s for good, after all faults had ended

**Found by** `zinnia-simulator --routers`, seed 155. The fix of REP-7 had caused it.

**Symptom.** The vswitch stayed unavailable for the last 29 s of the run, in which no copy started.

**Cause.** Its failed copies made the controllers predict another survivor, and no repair starts while that replacement is due. The decision
after each fence named the same survivor, probably because a former member's answer came later. The count of failures then demanded the next fence.

**Fix.** A survivor that is named again despite its failures gets new attempts, as a successor does.

**Cost.** The other replica's next chance comes only after those attempts.

**Test.** `ProtectionTest.PrimaryThatSurvivesItsFailedCopiesGetsNewAttempts`: 4 copies and 41 fences without the fix. Two earlier versions
of it waited for the repair instead, and could not tell the difference, because the fake cluster hands off across a cut path.
