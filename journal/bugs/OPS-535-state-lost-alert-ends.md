# OPS-535: the alert `ZinniaStateLost` ended after an hour without `acknowledge`

**Found by** a model tester of the API's answers, with `promtool` on a controller's series.

**Cause.** The rule had a bound of 3,600 s, although the manual names only `acknowledge` as its end.

**Fix.** The rule fires while the metric is above zero. `acknowledge` clears the metric.

**Test.** The case in `tests/monitoring/alert_tests.yml` expected the bug. It now expects the alert after 65 minutes, and none once the metric is zero.
