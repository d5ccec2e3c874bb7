# Review of the changed tests of the lab and of operations

The question for each existing test or checker that changed since 558fa266: is it as strict as before? The reviewer, a model, wrote none of
the changes. The verdicts come from reading the differences, not from mutations. The simulator's scenarios and the tests of gateway moves,
arrival times and routers are not covered.

## The lab's checker

| Change | Verdict |
|---|---|
| The loss and denial checks moved to `tenant_report.cc`. | As strict: the conditions are the same. |
| `probes_dropped` is no longer part of `state_lost`. | As strict: it is still a violation, and needs an exact counter. A reader of the report must check both fields. |
| `stalled` | As strict: those packets also count as lost. |
| The wait for a backlog lasts 30 s instead of 3 to 13 s. | More lenient, on purpose: a late packet is not lost. Its delay is still reported. |
| The wait ends once the drop counters equal the missing packets. | As strict: an early end can only increase `lost`. |
| A sweep lags by at most 100 ms. | As strict: measured traffic still catches up. |
| `compute_verdict()` for one tenant validates only its streams. | As strict: the report also computes the verdict of all. |
| `overflowed` exempts exactly counted `queue_full` drops. | **Wider than intended**: only the NAT of `nat-overload` needs it. |

The lab infers an intended overload from a contract above every switch's capacity and a backlog in the warm-up. A slow product
also causes that backlog. `throughput` and `flow-setup` have such contracts; their searches still refuse the trial for its p99.
A future scenario with such a contract and no search would pass with counted losses, so it must require `overflowed` to be 0.

## Tests

| Tests | Verdict |
|---|---|
| TST-16's fixtures | As strict: only addresses changed. The Python lock has the name and the length of the lab's. |
| Consolidations read `standby_switches`. | As strict. Every loop over a consolidation's switches changed too, so none became empty. |
| `mappings --from`, RST-16, a long Hello | Stricter: expected failures became assertions. |
| OPS-69's expected failure | It asserts another promise: the standby is named, not awaited. That agrees with "true or unknown". |
| `SilentConnectionDoesNotClearARecordedStall` counts writes. | As strict: the same exact counts. |
| `test_old_and_malformed_cursors` uses 0-1. | As strict; `EventLogTest` covers the zero cursor. |
| The site "moon" is an "unknown site". | As strict, but the message "no gateway is in site" has no test now. |
| Unknown versions are `kMaxFeatureLevel + 1`; fixtures send levels. | As strict. |
| The fake successor of the SIGTERM test confirms a level. | As strict, and needed to reach the tested path. |
| `ProofRequestEndsInAProofOrASuspicion` expects no wake-up. | As strict: an exact count of the new behavior. |
| Claims, restores and reuse of addresses insert a release. | As strict, and `ClaimsTest` runs at both levels. Its refusals hold even after a forced release. |
| Two `GatewayThatMissedADeletion...` tests run only at level 2. | Acceptable: level 3 refuses their set-up. |
| Five deleted tests of 0.2.0's processes | Acceptable: their code is gone. `ARefreshLogsOnlyItsSlots` still bounds the log of established flows. |

## Regression scripts

Of the 89 reproduction scripts of fixed OPS, RST and SEC bugs, which are not in this repository, 86 held.

| Scripts | Cause | Adapted copy |
|---|---|---|
| RST-1, RST-17: set-up refused | The socket is reserved for the former slice. | Both hold with `zinnia release`. |
| OPS-6, both: held vacuously | A plain consolidation has no `safe_to_stop`, so they stopped no switch. | Both hold with `--cordon`. |
| OPS-14: a controller never loaded the store | It happens only under libfaketime, which also offsets the deadlines of `timerfd`. With it, 2 of 11 first boots hung, and 2 of 5 of 558fa266. Without it, 0 of 80. | It holds when the cluster boots. |
