# TST-6: checks that their review judged weaker

**Found by** the reviews in [design-review-v2.md](../design-review-v2.md). Each check had been loosened after a failure.

| Check | State |
|---|---|
| `Leadership.TimeoutsAdaptToRareNetworkStalls` allowed 24 changes | Restored to 12, which the test's schedule meets. Nothing was changed in the product for it, so other schedules may still exceed it, as 1 of 26 did. |
| `liveness` before a new set's first commit | The old set is now required only if no reachable new member has the handoff. |
| `liveness` after a fence | Unchanged. Since 9333ddd it requires that faults left no two members connected, as the review asked. |
| `real_traffic` waited for s1 instead of asserting it | The wait remains, because a wrong suspicion may elect a backup. After each of the 100 moves, the target must now be the primary, or a backup in a later term. |
| The lab polls less often above 400 vswitches | Restored to 100 ms, although that took several cores from `nightly`. |
