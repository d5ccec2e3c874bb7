# RST-46: a large record saturates a narrow link between controllers

**State.** Given up after two built attempts failed. It takes a change of the leader, or a stalled connection, while the record is in transit.

**Found by.** A model tester of the operator's procedures. RST-21's fix added the trigger in the upgrade.

**Symptom.** After one write of a 5 MB record, a controller behind 10 Mbit/s answered 503 for the 200 s of observation, and received 246 MB.

**Cause (inferred).** etcd's leader queues the entry again and again while it is unacknowledged. The first upgraded controller rewrote every record for its checksum.

**Fix.** Records above 512 KiB are not rewritten. They get their checksum with the next write or rebuild, and only the comparison covers them until then.

**What remains.** etcd 3.4 has no setting for these repetitions. Splitting or compressing a record would make it unreadable for 0.2.0 during a rolling upgrade. Neither was built.

**Tests.** `test_large_record_is_not_rewritten_for_its_checksum`, and the expected failure `test_large_value_crosses_a_narrow_link_at_most_twice`.
That shows the repetitions after a change of the leader. A rate limit alone did not, nor did a stall of 6 s.

## A plain `apply` does not trigger it

The tester's script lowers the interface's `gso_max_segs` together with the rate, while the connections are open. With the relay below, they then carried about 0.1 MB/s
(inferred: they keep their segment size, which exceeds the limiter's queue). With that setting made before the connections open, the unchanged controller regained its quorum
after 3 to 4 s at 10 Mbit/s (5 runs), and after 8 s at 5 Mbit/s (1 run). That is the time of one transfer.

The unchanged script still shows what a stalled connection does. By etcd's log, a write times out after 5 s, and the leader closes the stream. Its queues to that member then overflow.

## Failed attempts

1. [Resetting the leader's stream](../alternatives/append-stream-reset.patch). A voter without a quorum and without progress opens its stream at the leader anew, which discards the queued copies.
   The unchanged script then took 33, 48, 51, 57 and 65 s (limit 60 s). With a timeout that doubles from 3 s, it took 41 and 45 s, but the expected-failure test still counted over 8 copies.
   Inferred: without a stream, etcd queues further copies as separate requests, which no reset reaches. It also depends on etcd's internal protocol.
2. [A relay with a buffer of 16 MiB](../alternatives/peer-relay.patch) in front of etcd's peer port. No write timed out in the one log that was read, but the script and the expected-failure test failed as before.
   A paused controller would also stop its member's traffic.
