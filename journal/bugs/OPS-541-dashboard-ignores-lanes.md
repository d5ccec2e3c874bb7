# OPS-541: views ignored lanes and remote replicas, and splits displaced events (OPS-542)

**Found by** a model tester of the dashboard. Lanes were drawn on a dead gateway, a switch with a remote replica looked empty, the filter missed the targets of a lane's drain, and 12 splits filled the list of events.

**Cause.** Each view assumed one gateway, no remote replica, and no operation other than a move.

**Fix.** The graph has a node for each lane. The filter, `get switches`, `top` and `zinnia_switch_replicas` know remote replicas. Events omit the steps of splits and merges, the header marks outdated counts, and a queued move shows its requested backups.

**Cost.** None.

**Test.** The tests of tests/web/test_dashboard.py that name OPS-541 and OPS-542.

**Second fix.** No event recorded the loss of a lane, because `AttachmentMonitor` looked only at the whole attachment. It now raises `LaneDown` and `LaneReady`. The test is `AttachmentMonitorTest.*`.

**The counts of 0 packets** were not reproduced as an error. They cover only the drained lane during its drain, which takes milliseconds for a stream, while the slice's drops cover at least 1 s after it.
`test_a_drain_counts_the_frames_that_enter_its_lane_meanwhile` prolongs a drain, and gets the exact count without any change. The 27 drops of `link_reset` were not traced; that scenario restarts the drained gateway within that second.
