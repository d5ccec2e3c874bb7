# TST-1: scenario tests fail on a busy machine

**Found by** a CI run from a fresh clone, at a load average of up to 130 on 32 cores.

**Symptom.** `HotFirewall` failed because its report had no `control_max`. In another run, at a load average near 200, so did `Hotspot`
and `RoutedSites`. `RepeatedMovesWithBacklog` lost 2,428 packets as `queue_full` in that run, 20 s after its last move.

**Cause.** The lab reports a control only if the delay returns to its baseline within 30 s. When other programs take the CPUs after the
baseline was measured, it cannot: the switches detect the contention, and gateways then read only every 20 ms. This is inferred, because
the lab had deleted the logs of those runs. Reading `measure_steady_state` showed no other way to omit the figure. In the run with the loss,
nine of ten switches logged contention, and a link for about 4,800 packets/s carried 2,000 of the offered 3,000.

**Fix.** These tests are now `DelayScenarioTest`. `scripts/test` runs them after all other tests, one per 8 cores. They keep the logs. Their
assertions are unchanged, so other programs' load can still fail them.

**Rejected.** Accepting a missing control if a switch had logged CPU contention. A review judged that weaker.

**Cost.** A longer release stage.

**Test.** The tests themselves.
