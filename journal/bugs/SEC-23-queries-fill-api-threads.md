# SEC-23: tenants' queries occupied every API thread

**State.** Fixed. The fix caused SEC-25 and SEC-26, whose fixes replace its queue of queries and its pools.

**Found by.** A model tester of operations, at ebb3eb9.

**Symptom.** 100 tenants each read their flows once a second, and their vswitches lost the majority. 60 s later `get`,
`recover` and `cordon` got no reply from any controller.

**Cause.** Each failing read holds a thread for 2 s, and all roles shared one pool of 64. An earlier verdict had
considered only one tenant.

**Fix.** Each role has one pool for queries of switches and one for its other requests. A tenant runs one query at a
time. `SerialQueue` replaces the strands, which run all of a client's queued requests before they yield the thread.

**Cost.** Up to 320 more threads for the three roles, created at each pool's first use. From the source, a healthy
tenant's query waits up to 2 s for every 64 tenants whose queries fail.

**Test.** `ThreadPoolsTest`, and `test_an_operators_read_answers_before_the_queued_requests_of_tenants`. The round-robin
order has no test.
