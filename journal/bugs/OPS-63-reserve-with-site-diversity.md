# OPS-63: a consolidation's reserve ignored failovers to another site

**State.** Fixed.

**Found by.** A model tester of the core, at ebb3eb9.

**Symptom.** With `site_diversity` and two backups, the loss of one machine after a consolidation left slices degraded
for over 120 s.

**Cause.** The simulation of a machine's loss replaced one replica. The primary role really goes to the backups' site,
and both backups then go to the former primary's.

**Fix.** The primary's site must hold all backups and then the returning primary role. The backups' site must hold the
primary roles of any one machine of another site.

**Cost.** More switches stay in service. The simulation assumes that the least loaded backup gets the role, as it does
within one site, and that the new backups do not go to a third site.

**Test.** `ConsolidationTest.ThePrimariesSiteCanHold...` and `TheBackupsSiteCanTake...`. The first capacities tried for
the former passed without the fix.
