# RST-46: a large record saturates a narrow link between controllers

**State.** The upgrade no longer triggers it. An `apply` of such a record still does, as in 0.2.0.

**Found by.** A model tester of the operator's procedures. RST-21's fix added the trigger in the upgrade.

**Symptom.** After one write of a 5 MB record, a controller behind 10 Mbit/s answered 503 for the 200 s of observation, and received 246 MB.

**Cause (inferred).** etcd's leader queues the entry again and again while it is unacknowledged. The first upgraded controller rewrote every record for its checksum.

**Fix.** Records above 512 KiB are not rewritten. They get their checksum with the next write or rebuild, and only the comparison covers them until then.

**What remains.** etcd 3.4 has no setting for these repetitions. Splitting or compressing a record would make it unreadable for 0.2.0 during a rolling upgrade. Neither was built.

**Tests.** `test_large_record_is_not_rewritten_for_its_checksum`, and the expected failure `test_large_value_crosses_a_narrow_link_at_most_twice`.
That shows the repetitions after a change of the leader. A rate limit alone did not, nor did a stall of 6 s.
