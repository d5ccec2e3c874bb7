# OPS-96: a repeated `consolidate --cordon` listed no switch

**How it showed.** A script that repeated the command got an empty `safe_to_stop`, although the first run's switches were still empty and cordoned.

**Cause.** The result listed the switches of the operation's own plan, and the planner skips cordoned ones.

**Fix.** The result describes the state, not the change. `set_emptied_switches()` adds each switch in scope that a consolidation has cordoned and that has no blocker, running or stopped. A dry run uses the same function.

**Cost.** One check of the blockers per such switch, when the operation ends.

**Test.** `SafeToStopTest.ARepeatedConsolidationListsTheSwitchesThatTheFirstCordoned`.
