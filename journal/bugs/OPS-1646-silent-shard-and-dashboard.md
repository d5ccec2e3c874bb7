# OPS-1646: a silent shard had 0 flows, and faults of the dashboard

**Symptom.** With all three switches of a shard paused, `describe slice` and the dashboard showed it with 0 flows, which reads as lost state.
The dashboard also drew all lanes but the first on the wrong side of their vswitch, showed a lane's state only as a color, matched nothing for `SLICE/VSWITCH`,
kept a filtered-out slice under Placement, and showed an attachment's two directions like input and output.

**Cause.** A view's load is the highest that a connected replica reports, and only splits and merges marked it as incomplete. The graph's search started from one node instead of one endpoint.

**Fix.** A vswitch or shard without a connected replica has `is_load_incomplete`. The dashboard's five faults are corrected.

**Open.** A drained machine is called safe to stop only in its operation's row. The keyboard focus and the breaking of names on narrow screens are unchanged.

**Test.** `TheLoadOfAShardWithoutAConnectedReplicaIsUnknown`, and the two tests of `test_dashboard.py` with this ID. The labels of an attachment's move have none.
