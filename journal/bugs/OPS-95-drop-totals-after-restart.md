# OPS-95: drop totals fell silently after a controller's restart

**How it showed.** A slice's former primary was drained and stopped. After a controller's restart, its `drops` lacked that switch's counts, and the reply looked exact.

**Cause.** Counters are never stored. The registry knew only the processes that had reported to this controller process, and took them for all.
The same mistake covered a member that this controller never heard, and a process that crashed after its last periodic report.

**Fix.** `drops_incomplete` is set unless the controller has seen every placement of the slice, and each member has either answered this query or reported the removal of its endpoints,
which carries their final counters. `zinnia describe slice` then prints "at least" or "unknown".

Storing the counters would add a write per move and still miss crashed processes. The store cannot prove that no holder has ended either: a deleted switch leaves no record.

**Cost.** A slice that is older than the controller process is always marked, even if nothing is missing. One map lookup per member and placement change.

**Tests.** `test_a_restarted_controller_says_that_it_may_lack_drops` prints "Total drops: none" without the fix. `DropRegistry.TotalsNeedTheCurrentOrFinalCountersOfEveryMember` covers the other two cases.
