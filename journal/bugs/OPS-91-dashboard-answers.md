# OPS-91: wrong and missing answers on the dashboard

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Outages that never happened | A controller took its own lost connection for the gateway's failure. | No event while another controller reaches the gateway | `test_a_gateway_that_only_other_controllers_reach_raises_no_event` |
| "0 slices" and "None" | The page inferred from another request whether the status had counts. | `is_loading_store` is in the status itself. `zinnia status` uses it too. | `test_a_restarted_controller_...`, `test_a_controller_without_a_store_...` |
| No row for a running move | `limit` kept only the newest. | It keeps every unfinished move and operation, which the page lists first. The header also counts attachment moves. | `StatusTest.AnUnfinishedMove...` |
| Past losses hid a present outage | Problems were truncated in store order. | Outages come first and `StateLost` last, with an ISO time. | `StatusTest.AnOutagePrecedes...` |
| A standby machine was "safe to stop" | OPS-81 | OPS-81 | `SafeToStopTest.AConsolidationDoesNotRenew...` |
| The filter emptied sections | It compared each object's own name. | It selects related objects in every section. Slices can be sorted. | `test_the_filter_selects_...` |
| "do not stop" was easy to miss | Plain text beside a green state | A colored verdict with each reason once | `test_safe_to_stop_names_...` |
| A long name hid columns | No line break | Names wrap. | `test_slices_are_sorted_...` |
| "Events may be missing" in a new lab | The zero cursor precedes every snapshot. | It is incomplete only if a snapshot implied events, or some were discarded. The lab prints the page's URL. | `EventLogTest.TheZeroCursor...` |
| A hidden tab showed an old verdict | Polling stopped without a banner. | Hiding the tab sets the banner, which hides the verdicts. The header names the time zone. | `test_a_tab_that_was_hidden_...` |

**Cost.** A list with `limit` may be longer than the limit. A controller without a quorum has an outdated view of the others'
connections, so it reports a gateway's failure only after the quorum returns.
