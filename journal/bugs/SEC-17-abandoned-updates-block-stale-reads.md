# SEC-17: without a quorum, a tenant's abandoned updates blocked its stale reads

**Found by.** A model tester of the fixes to the API. The fix of SEC-13 caused it.

**Symptom.** After 12 attempts at one PUT, each with a timeout of 1 s, a GET with `stale=true` took 23.6 s.

**Cause.** A tenant's requests ran one at a time, and each PUT waited 3 s for a quorum even if its client had left.

**Fix.** A change whose client has left ends before that wait. Stale reads have a queue of their own, so that updates
whose clients still wait do not block them either.

**Cost.** A tenant can run two requests at once instead of one.

**Tests.** `test_a_tenants_stale_read_answers_before_its_queued_updates` and
`test_abandoned_updates_do_not_wait_for_a_quorum`.
