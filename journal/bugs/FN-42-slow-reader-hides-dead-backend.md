# FN-42: a slow reader hides a dead backend (fixed within the promised queue)

**Found by** a model tester of tenant functions, as a lead.

**How it showed.** While the clients' side read a backlog of 30 MB, 56 of 100 new flows went to a backend that had been dead for 8 s.

**Cause.** A check does not fail while its reply may be among the waiting input ([FN-18](FN-18-checks-fail-behind-backpressure.md)).

**Fix.** An overdue check makes the vswitch read that input, as an overdue entry does ([FN-3](FN-3-flows-expire-in-outage.md#behind-a-blocked-output)).

**Cost.** That of FN-3. A backlog above the queue's limit still delays the verdict, because the alternative is FN-18.

**Test.** `HealthCheckWaitTest.ChecksFailIfTheBacklogToTheClientsFitsTheQueue`.
