# OPS-97: an attachment's counters omitted its former lanes

**Symptom.** After a drain, `zinnia describe slice` showed 1,691 packets of 3,218. A gateway's restart lowered the sum too.

**Cause.** The sum covered the replies of the present lanes. The controller remembered only the drops of former processes.

**Fix.** It also remembers each process's packet and byte counts, and adds those of every process that is no present lane.
A gateway sends its final counts when it removes the lane, so the sum is exact after a drain.

**Cost.** 32 bytes and a map entry for each endpoint and process. As with drops, a crashed gateway counts up to its last report, and a
controller knows nothing of a process that ended before it started.

**Test.** `test_the_sum_includes_former_lanes` in tests/packets/test_lane_queries.py fails without the fix.
