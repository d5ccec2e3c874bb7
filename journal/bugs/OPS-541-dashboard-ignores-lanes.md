# OPS-541: views ignored lanes and remote replicas, and splits displaced events (OPS-542)

**Found by** a model tester of the dashboard. Lanes were drawn on a dead gateway, a switch with a remote replica looked empty, the filter missed the targets of a lane's drain, and 12 splits filled the list of events.

**Cause.** Each view assumed one gateway, no remote replica, and no operation other than a move.

**Fix.** The graph has a node for each lane. The filter, `get switches`, `top` and `zinnia_switch_replicas` know remote replicas. Events omit the steps of splits and merges, the header marks outdated counts, and a queued move shows its requested backups.

**Cost.** None.

**Test.** The tests of tests/web/test_dashboard.py that name OPS-541 and OPS-542.
