# SEC-18: each queued read of an identity waited for a barrier of its own

**Found by.** A model tester of the fixes to the API. The fix of SEC-13 caused it.

**Symptom.** With 30 ms between the store's members, a read-only identity got 8 of its 60 reads per second. Without a
quorum, 15 reads per second filled its 128 connections, so its stale reads and metrics got status 429.

**Cause.** Its reads ran one at a time, and each took a round trip to the store, or at least 100 ms without a quorum.

**Fix.** A read needs no barrier if one that started after its arrival has succeeded. It fails at once if such a barrier
has failed and its own timeout has passed.

**Cost.** An identity's updates and checks still take one round trip each, in sequence.

**Tests.** `test_queued_reads_share_a_barrier` and `test_queued_reads_share_a_failed_barrier`.
