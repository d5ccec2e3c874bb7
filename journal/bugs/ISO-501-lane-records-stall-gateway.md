# ISO-501: one client's lost records stalled a gateway

**Found by** a model tester of lanes.

**Symptom.** A client repeated 4,000 lost records. The gateway stalled for seconds, and another slice lost packets.

**Cause.** Each record scanned all unanswered lost sessions once, and again for each shard.

**Fix.** The sessions are in a map. A fence record suspends its links directly, and `apply_fences` makes one pass, for an assignment or a change of the links. Lane records are not charged to the policer: each now costs about as much as a barrier record, which the tester's control sent at 313 MB/s without harm.

**Cost.** None measured. Simultaneous echoes follow the order of lane and session instead of that of the requests.

**Test.** `LaneTest.CostOfARepeatedRequestDoesNotGrowWithTheUnansweredOnes`. Without the fix, 40,000 records took 348 ms of CPU time, against a limit of 19 ms.
