# OPS-80: counters were short after a drain

**Symptom.** After drains and clean stops, packet and drop counters were 14 to 20% short.

**Cause.** Counters travelled only in the load report, once a second. The verdict "safe to stop" follows the status of the endpoint's
removal, which is sent at once.

**Fix.** The message with that status carries the endpoint's final counters, so every controller has them before it can give the
verdict. This also covers deleted endpoints. A load report that is partly built starts again, because its older counters would
otherwise follow the final ones and be counted twice.

Rejected: a blocker until the next load report adds up to a second to each drain, and a report at SIGTERM misses a power-off.

**Cost.** One small entry per removed endpoint.

**Test.** `test_a_switch_that_is_safe_to_stop_has_reported_its_counters`, `LoadRegistryTest.CountsFinalStatisticsOnce`.
