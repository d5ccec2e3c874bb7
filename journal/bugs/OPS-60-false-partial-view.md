# OPS-60: a reload of the store left a lasting partial view

**State.** Fixed.

**Found by.** A model tester of connectors, at ebb3eb9.

**Symptom.** After a loss of quorum in which a switch restarted, the surviving controller claimed to reach fewer
switches, and refused drains. 7ed4113 did not have this bug.

**Cause.** A snapshot has no former record, so the replaced process's session was never erased, and was published as
unreachable.

**Fix.** A snapshot erases the sessions that are neither connected nor registered.

**Cost.** None.

**Test.** `PartialViewTest.ReloadThatSpansASwitchRestartCausesNoPartialView`.
