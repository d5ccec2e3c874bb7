# RST-56: a hung etcd was never replaced

**How it showed.** A controller whose etcd got SIGSTOP had no quorum for all of 400 s. An etcd that hung at its start delayed a rebuild by 601 s.

**Cause.** The supervisor watched only for the exit of a voter. A rebuild waited 300 s for an export, and as long again for the version probe.

**Fix.** The learners' rule now covers every phase: an etcd that neither answers nor writes to its directory is stalled (`StallDetector`). A voter is
killed after 30 s and joins again. An export, a probe or a creation ends after 10 s, and the timeout of the next export or creation doubles, because an etcd that reads
a large database writes nothing. Writes count as life, so a defragmentation needs no exception. A quick refusal counts too: an expired
certificate must not stop all voters. A pause of the whole machine counts for at most 5 s.

All members also defragmented at once after NOSPACE, and none serves meanwhile. They now take turns, the leader last (`SpaceRecovery`).
No long outage from that had been reproduced. The alarm lasts up to a second longer per member.

**Cost.** A rebuild may go ahead without the vote of a slow export.

**Tests.** `SupervisorTest.ReplacesAHungEtcd`, `test_majority_rebuilds_beside_a_replica_whose_etcd_hangs`, `test_creator_replaces_an_etcd_that_hangs`
and `test_members_defragment_one_at_a_time`. The last three were seen to fail at 558fa266.
