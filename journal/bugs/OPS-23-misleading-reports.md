# OPS-23: an interrupted lab run reported no packets, and some texts misled

**Found by.** A model tester of the dashboard, at 7ed4113.

| Symptom | Cause | Fix |
|---|---|---|
| An interrupted `zinnia-lab run` reported `sent 0, delivered 0`. | The report of an aborted run did not set these counts. | It does. |
| A fault's band hid a move's. | Both were opaque and of full height. | Each kind of band has a row. |
| An outage without a repair was 1 px wide. | The band ended with the injection. | It lasts until the repair or the end, and another marks the times without a delivery. |
| A move of the primary omitted its changed backups. | `formatChange` described one or the other. | It describes both. |
| A queued move back to the present primary read "renew the backups". | A move's source is final only when it starts. | Until then the row names only the target. |
| A failed drain's blocker stayed in the present tense. | Its blockers are stored. | The row says "when it ended". |

**Cost.** None.

**Test.** `PartialRunTest`, which checks the report and the SVG text, tests/web/test_lab_report.py, which opens real runs in
Chromium, and the tests of moves and drains in
tests/web/test_dashboard.py.
