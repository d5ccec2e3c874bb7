# OPS-61: a cut-off controller suppressed alerts and served frozen gauges

**State.** Fixed. The fix caused OPS-72, which is fixed too.

**Found by.** A model tester of connectors, at ebb3eb9.

**Symptom.** `ZinniaVSwitchUnavailable` did not fire while a controller without a quorum had an outdated placement. A
controller without switches kept `zinnia_function_flows` at 95 for an empty table.

**Cause.** The rules aggregated over all controllers, and the gauges came from the primary's last report at any age.

**Fix.** The rules that depend on placements, cordons or limits ignore a controller without a quorum while another has
one. The gauges of a disconnected primary are omitted.

**Cost.** Operators must install the new alerts.yml.

**Test.** alert_tests.yml, and tests/store/test_stale_gauges.py.
