# OPS-74: a rollback restored a home outside the new site

**State.** Fixed. A regression from OPS-67.

**Found by.** A model tester of operations.

**Symptom.** `site` changed during a whole-slice move of displaced vswitches, which was then cancelled. A later rebalance
moved the rolled-back ones from the new site to the former one.

**Cause.** The change discarded the vswitch's home, but not the move's copy of it.

**Fix.** A move records the `site` too. If it has changed, a rollback, committed or failed, sets no home outside the new one.

**Cost.** One optional field in the store. A move without it behaves as before.

**Test.** `SliceRollbackTest.RollbackRestoresNoHomeOutsideAChangedSite` fails without the fix. The failed rollback has no
test with a changed `site`.
