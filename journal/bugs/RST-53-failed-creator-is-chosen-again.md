# RST-53: a creator whose etcd cannot start was chosen again for ever

**Found by.** A model tester of the control plane.

**Symptom.** All three controllers restarted while c1 had 5 to 55 MB free. Its export succeeded, but its new etcd failed "to create WAL".
It retried every 2 s, and the healthy c2 and c3 answered 503 throughout. A full disk blocked a restore likewise.

**Cause.** The creator depended only on logs, etcd versions and names. No report told of a failed creation; RST-19 covered only the export.

**Fix.** Each member reports the creations that it has started since it last voted in an open store. The one with the fewest rounds of three
creates the cluster: in a rebuild from the winning export, in a restore only if it has the same backup. The choice of the keys and the
confirmation that excludes a second creator are unchanged.

A creator that could not mark its new directory refused every promotion, with the same effect. It now stops, which counts as a failed creation.

**Cost.** The tester's script recovers in 1.3 to 2.4 s. If the only member with the oldest etcd fails three times, the store opens without it,
and it must be upgraded to join (RST-44). While a controller of release 0.2.0 takes part, the counts are ignored, since it would wait for the first creator.
An etcd that hangs instead of exiting takes its start timeout of 300 s for each failure (from the source).

**Tests.** `test_another_replica_replaces_a_creator_whose_etcd_cannot_start` and `test_majority_opens_the_store_if_the_creator_cannot_mark_its_directory`
fail without the fix. Three cases of `RebuildPolicyTest` cover the order of creators, backups and mixed releases.
