# OPS-78: empty statistics in a move

**Symptom.** During a move, statistics briefly showed no flows and no counters.

**Cause.** The controller located the primary and then queried it. After a handoff in between, the retired replica answered with its
traffic counters and zeros for the rest, which looked like an empty vswitch. Metrics read the same zeros.

**Fix.** A switch sets `lacks_state` on such an entry. The controller then locates and queries again for up to 2 s, and afterwards
omits `statistics`, which `describe` prints as `unknown`. Metrics omit the gauges. Retrying only on a missing entry would not
suffice, because a former primary keeps its counters.

**Cost.** A request that meets a handoff takes 50 ms longer. A switch of the previous release does not set the field.

**Test.** `DaemonTest.StatisticsOfAFormerPrimaryAreRetriedAndThenOmitted`, `test_statistics_have_the_flows_throughout_moves`.
