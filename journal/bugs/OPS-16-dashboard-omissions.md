# OPS-16: the dashboard omitted events and understated rates

**Found by.** A model tester of the dashboard, at 7ed4113.

| Symptom | Cause | Fix |
|---|---|---|
| Failovers vanished behind 1,000 events of moves. | The page filtered the newest 1,000 events. | It reads every page that the controller holds. |
| A gap in the events was not shown. | The page ignored `incomplete`. | A row marks the gap. A replaced cluster's events stay below it. |
| An unloaded store appeared as an empty cluster. | A stale read did not check that the store was loaded. | It gets 503, and the page keeps its last state and counts. |
| Parallel vswitches with 2,000 and 3,000 packets/s showed 3,000. | A slice's rate was that of its busiest vswitch. | `SliceView.packets_per_s` sums the attachments' input. |
| A controller that was cut off from the switches showed their failure as a fact. | The status did not include the partial view. | `ClusterStatus.has_partial_view`, a first problem and a banner. |

**Cost.** Opening the page reads up to 20,000 events.

**Test.** One for each row in tests/web/test_dashboard.py, in Chromium. The cut-off controller is omitted from every
switch's `--controllers`.
