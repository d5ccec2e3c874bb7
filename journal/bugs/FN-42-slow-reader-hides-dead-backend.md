# FN-42: a slow reader hides a dead backend (given up after a built attempt failed)

**Found by** a model tester of tenant functions, as a lead.

**How it showed.** While the clients' side read a backlog of 30 MB, 56 of 100 new flows went to a backend that had been dead for 8 s.

**Cause.** A check does not fail while its reply may be among the waiting input ([FN-18](FN-18-checks-fail-behind-backpressure.md)).

**Failed attempt.** An overdue check made the vswitch process that input into the output's queue
([FN-3](FN-3-flows-expire-in-outage.md#behind-a-blocked-output)). That detected the dead backend, but any early processing causes
[FN-47](FN-47-read-ahead-expires-requests.md), so it is undone. Failing the check without reading the input is FN-18.

**Test.** `HealthCheckWaitTest.KnownBugABacklogToTheClientsHidesADeadBackend`, an expected failure.
