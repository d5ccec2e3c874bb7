# SEC-25: a tenant's failing queries blocked its other requests

**State.** Fixed. A regression from SEC-23.

**Found by.** A model tester of operations.

**Symptom.** A tenant read the flows of an unavailable vswitch once a second. After 50 s, 18 and 23 of its 30 other reads
got 429, and stopping a controller took 27 s.

**Cause.** Its queries ran one at a time, for 2 s each, so the queued ones used up its 16 connections.

**Fix.** That queue is removed. Each pool serves its clients in round-robin order instead. Counting the 2 s from a
request's arrival was rejected without a build: a healthy query behind a failing one would have no time for its commit.

**Cost.** As in 7ed4113, a tenant may occupy 16 threads. From the source, queries still queue when all tenants together
send over 32 failing ones per second to a controller, and those tenants can then reach their connection limit.

**Test.** `test_a_tenants_query_answers_before_its_failing_queries` fails without the fix.
`ThreadPoolsTest.ClientsAreServedInRoundRobinOrder` covers the order.
